# F514, F515, F517, F518: ordinary files were refused, or a column was ignored

**Found** by an independent, model-run review with public and hand-written files. Each test fails on 0.5.0.

| ID | Symptom and cause | Fix | Test |
|---|---|---|---|
| F514 | A CSV could not name `L-1-2-1 `, because cells are trimmed and RAW pads IDs. Shunts had no source ID. | An exact match prevails, then one without padding, also in what-ifs and orders. `ShuntSteps` has an optional `source_id`. | `test_source_ids_need_no_padding` |
| F515 | `model check` refused a model for one island with a placeholder setpoint. | Only that island gets a lighter load, then setpoints of 1 pu. What sensors determine does not depend on either. | `test_check_covers_a_model_with_an_unsolvable_island` |
| F517 | `scaling_factor` and `is_inverted` were ignored, because only whole headers were compared with the synonyms. | A header that contains a synonym of a missing column is refused. There are more synonyms. | `tests/connectors/test_point_list_headers.py` |
| F518 | A sensor with an unmonitored switch's ID collided with its manual point. A network without setpoints gave a Java message. | That manual point is `switch-` and the branch ID. The validation level is checked first. | `test_a_sensor_may_have_the_id_of_an_unmonitored_switch`, `test_a_network_without_setpoints_gets_its_cause` |

Trimming the source IDs themselves was rejected: numeric IDs are their hashes, so every ID of a padded file would have changed.

**Cost.** A point list with an unrelated column such as `power_factor`, and no `scale`, is refused until it has one.
