# M654, M655: the `model apply` that follows the upgrade to 0.6.0 (open)

**Found.** An independent, model-run test of model changes.

**M654.** With two centres, the model was applied at the upgraded one while its partner ran 0.5.0. The partner copied it without the columns that it did not know
(`is_boundary`, `is_inner_point`, the ends' switch kinds), but with the new importer revision. After its own upgrade, neither `cluster status` nor `centre status` showed that.
With the apply after both upgrades, the models were equal. A fix needs the partner's release in the check that refuses a change during an upgrade.

**M655.** Some RAW elements get other IDs than in 0.5.0, so the original sensor list is refused: a branch with an empty or double-quoted circuit ID; a substation node that only a system
switching device or an induction machine occupies; the buses of a substation whose terminal records lack their IDs' padding. Shown with both releases' importers, not on a cluster.

**What held.** An XIIDM cluster of 0.5.0 was upgraded node by node under traffic. After the apply, a version, a past state, breaker events, readings and 11 crew reports were equal, and a stuck breaker
kept its doubt, also through a move to another area with one of two workers paused. Without a cluster, no sensor lost its key in any of about 60 RAW, XIIDM, CGMES and pandapower files that both releases accept.
