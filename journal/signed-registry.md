# A signed registry of credentials, and a certificate for each node

## Problem

Until 0.4.0 a credential was an HMAC under `cluster.key`, and every host had that key ([credentials.md](credentials.md)). Six faults had this one cause.

| ID | Fault | How we knew |
|---|---|---|
| S31 | Any host could sign an administrator's credential, and send any RPC | A test did it from an export |
| S8 | A name without a record was valid, so a restore revived what had been revoked since the backup | A test |
| Y204 | A restore undid a key rotation, and each backup held `ca.key` in clear | Reading |
| Y205 | A host's certificate could not be revoked, and etcd checked nothing else | Reading |
| Y206 | On loopback, the node token went to whichever process held the port | Reading |
| Y207 | A node without the store accepted a revoked credential, and nobody was told | Reading |

**Invariant.** A credential is valid only if the authority's key has listed it for this incarnation. A host's secrets grant only its nodes' roles, until they are revoked.

## The registry

It lists 16 bytes of each credential's SHA-256, and the revoked certificates. `ca.key` signs it, because every host of an old cluster has `ca.pem` already. A
compare-and-swap in the metadata store orders the changes, and the highest number wins everywhere else, so nodes may pass it on and write it back to a store that has lost it.

| Option | Why not |
|---|---|
| Tokens with a public-key signature | They replace 6,000 credentials in the field, and a restore still revives the revoked ones |
| Only fix the credentials | A worker's node token could still append overrides |
| No metadata store, only the administrator's file | Two copies of that directory would each sign number n + 1, and one revocation would be lost silently |
| Derive new tokens from an administrator's secret, so that repeating a model change after a restore gives the same ones | It would also give back a revoked one |
| Trust the registry in a host's export | It can be of any age. A node that lost its disk would accept what it had confirmed as revoked. |

**Sessions** needed a signature that every API node can verify and no host can make. A key shared by the API nodes would need another file and another rotation. Instead a
person's credential is the seed of an Ed25519 key, and the registry lists its public half. Only a node that is shown the credential can begin a session, and the session ends with it.

## Nodes

A certificate names the incarnation, role and node. With TLS it is taken from that handshake. On loopback both ends sign each other's nonce, and the server's address, without
which a process on a stopped node's port could relay the exchange to another node. TLS everywhere would have been simpler, but adds encryption to every frame on one machine; it was not measured.

The design had `register` name the roles. One table (`runtime/rpc_roles.py`) can be reviewed at a glance, and a test compares it with the handlers. It was written from the call
sites, and the cluster tests' logs then showed three senders that reading had missed: workers write the first model's hash and fetch cached parts, and log nodes appended overrides.

**etcd** gets the CRL, and a host name that only members' certificates have. Two assumptions were wrong or incomplete:

- `--client-cert-allowed-hostname` was to keep out other incarnations. With it etcd 3.4.23 never becomes ready: its JSON gateway applies the check to its own server, with an empty chain.
  A new incarnation's registry instead revokes every certificate that the directory knows.
- The CRL is checked only when a connection opens. Members therefore restart when it changes, 5 s apart.

## Restores

A backup cannot know a later revocation, so the design let no restore accept a credential before `credentials confirm`. But a person who is asked every time confirms every time, and until then
no gateway delivers. Each change is now written to two more places, the last backup location and the key directory on the administrator's machine. If the key directory has the newest
registry found, it is the administrator's own record, and the restore confirms by itself. In every other case it fails closed.

Numbers of two incarnations cannot be compared: a trial restore can overtake production. The restore takes the newest of the backup's incarnation, and removes what any other has withdrawn.

**Where the backup key lives.** It must survive the machine, and not be beside the backup.

| Option | Why not |
|---|---|
| A passphrase | Unattended backups store it on the same machine, and a forgotten one loses everything |
| On every host | One host and the backup give `ca.key`, and log hosts often have the bucket's credentials |
| Only on the administrator's machine | Its loss makes the backup useless |
| Chosen: on that machine, and a 2-of-n share on each host | Two hosts and the backup give `ca.key` |

Only secrets are encrypted, so without any key `--new-authority` still restores all data and credentials, at the price of a new `ca_certificate` in each profile. `restore --host` never decrypts.

## Upgrade

Until the first registry exists, a cluster behaves as 0.4.0 did, with its token and records. That registry lists the hashes of the credentials in use, and its arrival switches each node
without a restart. The listed credentials remain computable from old copies of `cluster.key`; only replacing them ends that.

Tried on three hosts on loopback, from the installed 0.4.0, once with TLS and etcd and once with neither: mixed releases, the upgrade, a revoked person, a revoked and re-exported host, and a
restore of the old backup. A forged credential was accepted before the upgrade and refused after it. The longest pause of versions during the upgrade was 0.33 s with TLS (over 20 s, with the three etcd
restarts) and 0.91 s without, at a version interval of 0.2 s and without gateways' load; one run each. On one machine, `cluster restart` and `credentials upgrade` also ran
beside 0.4.0's simulator and subscriber, which both continued. On loopback each RPC connection is opened again at the switch, so a few attempts fail.

## Checks

`tests/runtime/test_rpc_roles.py` sends every type from every role over real connections, with and without TLS, and fails if roles are ignored or unlisted types permitted.

`tests/access/test_state_machine.py` runs the real followers, commands and restore for 130 seeds of 50 steps. It fails without any one of eight rules, after 1 to 126 seeds. Its first version missed four of them: the export was
always older than every credential, the store was never rolled back, and uniform weights rarely reached a stale peer. It found no fault in the implementation.

## Cost

CPU time, with 6,003 credentials:

| Operation | Cost |
|---|---|
| Verify a credential | 6 µs (the HMAC took 3.7 µs, in an earlier measurement) |
| Verify a session | 220 µs once, then 10 µs |
| Apply a new registry of 117 kB | 14 ms on each node's event loop, for each change |
| Handshake on loopback | 1.1 ms for both ends, and one more round trip |
| Check a message's role | 0.5 µs |

The store's limit of 1 MiB for a value allows about 50,000 entries. In availability: a node with an empty disk serves nobody until it has the store or two peers, a restore elsewhere waits for `confirm`, and the
upgrade signs browsers out.

## Deleted, and kept

Gone are `cluster.key` on new hosts, the rotation of that key with its three restarts, `min-generation`, and the signing of credentials by nodes. The merging of records stays, for ended sessions, which
API nodes must be able to write without a key, and for the revocations of a cluster that has not been upgraded. `rotate-key` stays as the way to replace all credentials without a pause.

## What remains

- The metadata store has no roles, because etcd's JSON gateway cannot authenticate by certificate name. Any node can disturb it until its host is revoked.
- Clients, and etcd members as clients, check no CRL. On loopback without `--tls`, clients trust the port.
- An API host sees people's credentials, and a log host can forge its shard.
- An administrator can confirm an old registry. A change on a second machine that reaches neither the key directory nor the backup is undone by a restore on the first; the command warns of both.
- Two nodes that both missed a change can inform a third. The command has named them.
- A certificate that was issued after the last backup, or that 0.4.0 had replaced, is in no CRL. RPC refuses it after a restore or the upgrade, but etcd's client port does not.

## Independent check

The manuals were followed on four hosts on loopback, with TLS and etcd, and on one machine from the installed 0.4.0. Four faults were found.

| Fault | Fix | Test in `tests/access` |
|---|---|---|
| After `credentials recover`, `revoke --host` printed "Revoked", and all 14 nodes stayed healthy: the backup's `issued.json` lacked the host's newer serial numbers | A certificate names its host and that host's generation, and a revocation raises the generation in the registry | `test_recovered_directory.py` |
| `recover` wrote the snapshot's registry, so `cluster reset` revived later revocations without `confirm` (found by reading, shown by the test) | It takes the newest of the backup and the key directory | The same |
| A backup between the restart and `credentials upgrade`, restored with `--new-authority`, had no credential at all, and said that it had those of its time | Such a backup lists the hashes in clear | `test_upgrade.py` |
| Without TLS, a first `revoke` retired `cluster.key` and then failed, while its connection to the store was being reopened. The test had retried around the upgrade. | Reading the registry is retried for 5 s | `test_revocation.py` |

A time of revocation instead of the generation would depend on the clocks of two machines. Asking the host's nodes for their serial numbers would trust the host that is being revoked.
etcd knows only serial numbers, so it still accepts such a certificate.

What held: the upgrade kept issued and revoked people as they were, and so did restores of backups from 0.4.0 and from before `credentials upgrade`. No node logged `rpc_denied` through
backups, a rolling restart, a drain, compaction, archiving, history queries and what-ifs. The HTTP limits were only read, and their tests run.

With the etcd members' and both API nodes' disks emptied, a revoked person stayed refused and a valid one was served. After a restore from two hosts' shares, everybody got 503 until `confirm`.
There, a command that could not verify the store ended in a traceback, "Session is closed". The likely cause is a background task's request during `close`; a closed etcd client now refuses it.

The changed tests of sessions, RPC, recovery and foreign nodes are as strict as before. The new revocation test alone would pass if no node confirmed, but it then waits for the 401.

## Changed tests

| Test | Change and reason |
|---|---|
| `known_bugs/test_storage_limits.py`, S31 and S8 | Now `cluster/test_host_export.py` and `access/test_restore.py`, since nodes have no `sign` |
| `archive/test_restored_credentials.py`, and the generation in `versions/test_restore_clock.py` | Deleted with `min-generation`: a credential that a restore has forgotten is invalid anyway |
| `archive/test_backup.py` | Revoking such a name is now refused as unknown, and a restored host gets no key |
| `archive/test_later_changes.py`, the earlier snapshot | Moved to `access/test_restore.py` |
| `cluster/test_revocation_copies.py` | Replaced by `access/test_revocation.py`, which checks every node's disk instead of two nodes' memory |
| `runtime/test_credentials.py`, `test_security.py`, `api/test_sessions.py`, `protocol/test_rpc.py`, `cluster/test_recovery.py` | Rewritten for the registry and the handshake; restarts without a quorum are in the state machine |
| `api/test_foreign_node.py` | A refusal beside a stopped node is reported after `timeout_s` (A41) |
| The reproduction of S25 with `--object key` | Obsolete: it looks for `cluster.key` in clear in the backup. Its audit variant remains. |

## Limits that no rule removes

These left the known issues for [the manual](../docs/administrators.md#credentials).

| ID | Why no rule decides it | Test of the safe default |
|---|---|---|
| S31 | A credential computed from a copied `cluster.key` equals the gateway's own, and the upgrade must keep that one | `access/test_upgrade.py`: only the credentials in use stay valid |
| Y205 | Whoever has a host's keys is that host until it is revoked. A recovered registry cannot list certificates that were issued after its backup. | `access/test_etcd.py`, and the revocation test of `runtime/test_rpc_handshake.py` |
| Y206 | Without TLS a client has no way to authenticate a port, and browsers on loopback must work without an installed authority | `test_a_process_that_holds_a_nodes_port_gets_no_secret_and_no_message` |
