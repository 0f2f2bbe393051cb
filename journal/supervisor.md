# Supervisor and start-up

## Problem

One command starts up to 35 processes. Crashed ones must return, and none may remain after Ctrl-C or after the supervisor is
killed, because a leftover node holds its ports and its data directory.

## Leaving no process

| Option | Result |
|---|---|
| Signal handlers in the supervisor | Do not run on SIGKILL |
| Each child watches a pipe or its parent's ID | A paused child does not run, fault tests pause children, and etcd cannot be taught to |
| `PR_SET_PDEATHSIG` in `preexec_fn` | Python code between fork and exec is unsafe in a process with threads |
| A small script sets `PR_SET_PDEATHSIG` and executes the command | Chosen; works for etcd and for paused children |

The kernel sends that signal when the parent *thread* exits, so one long-lived thread starts every child. A change of
user or group clears the setting, so a command prefix such as `setpriv` runs before the script. Children get their own
process group but not their own session: with Linux's autogroups, niceness only counts within a session, and history
and what-if nodes rely on it.

Children write to log files, not to pipes, so a slow supervisor cannot block a node. The supervisor copies and
truncates a file at 4 MiB, which can lose the lines written during the copy.

## Kernels

Numba compiles on first use, so a fresh installation would compile each kernel in every process that needs it, while peers
time out. The supervisor first runs each package's `warmup` module, in parallel, under a file lock, and records a
fingerprint of the sources so that later starts skip it. Numba's cache does not notice a change to a callee in another
file, so the Makefile deletes the cache whenever a kernel's source has changed.

## Ports

Asking the kernel for free ports returns ephemeral ones, which any outgoing connection can take while a node restarts.
Probing a fixed range lets two concurrent `init` commands choose the same ports. We probe below the ephemeral range and
advance a cursor in a locked file.

## Rolling restart

A restart that the supervisor drives covers one machine, and two supervisors could take two replicas of a shard down
together. Instead one command asks each node to exit, by RPC, and whoever supervises it starts it again. The request names
the process instance, so a repeated request cannot stop the successor.

## Demo and the disk

Readings are never deleted, so a demo must end. Letting the log reach its limit would leave a stale screen without an
explanation, and wiping the data in place would repeat version numbers (P6). The demo stops with a message.

## A bug that the rolling restart test found

On a graceful stop the metadata node closed its database while its RPC listener still ran. The resulting internal errors
crashed a log node and the sequencer. SIGKILL had never shown this. Every node now closes its listener before it cancels its role.

## Measured on a busy shared machine (single runs)

- Cold `gridtwin demo` from a read-only installation on 2 cores: 79 s to the link, of which 49 s compile kernels. The
  estimator's kernels compile serially and take the same time on 32 cores.
- A package without a `warmup` module shows why it matters: before the estimator had one, workers reported ready and then
  compiled during their first attempts, and subscribers saw gaps of 4 and 9 s.
- The demo at 2,000 buses wrote 3.5 MB/s with a 10 ms group commit and 2.0 MB/s with 50 ms, and each log node went
  from 0.39 to 0.21 cores.
- Rolling restart of 12 nodes (etcd, TLS, four host names on one machine) under the smoke scenario's traffic: the
  longest gap between versions at a subscriber was 0.42 s, at the leading sequencer's restart. An earlier run, in which workers were still
  compiling at first, had 1.33 s at an etcd member's restart; its cause was not found.
- `gridtwin cluster init` for 855 hosts and the cached 38,000-bus model: 4.2 s.
