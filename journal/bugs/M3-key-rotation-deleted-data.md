# The documented key rotation deleted all data

**Found by** an independent, model-run test of the administrator's tools.

**Symptom.** Mirroring each host's export with deletions removed every replica: 0 of 324 readings remained.

**Cause.** The default data directory was inside the mirrored directory.

**Fix.** On several hosts the default is beside it, with a random name, so that a new cluster never finds an old one's
data. The guide mirrors only `secrets/`. An existing cluster keeps its directory, since changing it would hide the data;
`export-host` names the danger for it.

**Test.** `tests/cluster/test_host_export.py`.

**Cost.** A new multi-host cluster without `--data-directory` needs a writable parent directory.
