# Two nights of one export gave a column two types

**Found by** an independent test of the input formats.

**How it showed.** The costs of the first `--partition` were whole, and so `BIGINT`. The second had cents, and so `DECIMAL(18, 2)`. Spark read 10.55 as 1055, and DuckDB as 11.

**Cause.** A partition was compared with its table only for the encoding of timestamps.

**Fix.** `PartitionTypes` compares the result with up to eight footers of other partitions, before the work and again just before the commit. It does so for inputs of any format, and not for a job that is already committed.
In a new table it reads what running jobs have staged. Each stages before it checks, so of two that commit at once at least one is refused.
Casting to the table's type was the other option. It helps only if the first night happened to have the wider type, and it would make a job's result depend on its neighbours.

**Test.** `PartitionTypesTest`.

**Cost.** A table's type can no longer be changed one partition at a time. SQL statements that write a partition's folder are not compared, since their types are the query's own.
