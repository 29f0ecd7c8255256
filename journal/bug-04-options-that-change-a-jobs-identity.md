# A job was not recognised after a late row or an upgrade

**Found by** an independent test of upgrades.

In each case, something that the user had not changed was part of a job's recorded identity.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A join that replaces its Iceberg input was applied twice. | Its record hashed the inferred columns of a CSV or JSON input. | The record leaves out how inputs are read. | `IcebergInputTest` |
| A checkpoint and a run id of 0.3 did not count under `spark.sql.orc.filterPushdown=false`. | A batch had begun to set that itself, and it was no longer recorded. | It is recorded again, and set only in the session that runs a statement. | `StatementInputsTest` |
| A run id of 0.3 did not count with two `schema` options. | 0.3 stored only the last. | A run of 0.3 is compared without them. | `JobDescriptionTest` |

**Cost.** A join that replaces its input, and differs from an earlier one only in `--option`, needs a run id.
