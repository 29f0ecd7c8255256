# Tables as they are: their own client, field ids, deletes and REST

**Decision.** With `spark.evenjoin.directTableReads`, such a table becomes an ordinary scan of Parquet files, with an ordinary filter for its deletes. Our reader and Spark's can both run that scan.

## The problem

Our reader took a table only if Hadoop's client read it, no column had been renamed, and no row was deleted. Few tables on S3 are like that. SQL and the command line each had their own rule for it.

## The options

| need | chosen | not chosen |
| --- | --- | --- |
| Iceberg's `FileIO` | `TableFileSystem` presents it as a file system, in the settings of one scan. | An interface of our own. Spark's reader, which reads the columns that ours cannot, would not have it. |
| field ids | `FieldSearch` finds the fields in each footer at planning. Our reader renames them in the footer, and Spark's gets a schema with the file's names. | Spark's own support. It is a setting of the whole session, and its filters go by name. |
| deletes | The scan gives each row its position, and `IsLiveRow` is a filter. | Skipping rows inside the reader. It would be faster, but all code that trusts a footer's counts, or copies a chunk, would have to know. |

`IcebergSnapshot` is now the one rule for SQL and the command line. The command line's own checks of footers are gone.

A side with deletes is a filtered side, so its profile reads all its keys. Each task reads the deletes of its files again, and holds one file's bitmap outside Spark's accounting.
A column that some file lacks is read by Spark's reader in all files. These stay with the format: equality deletes, promoted types, defaults, files without ids, and a field that was added inside a struct.

## REST catalogs

- **An `ALTER` just before the commit went unnoticed.** A REST commit asserts the schema only if it sets one, and Iceberg drops a change that has no effect. `PendingMetadata` now starts from a schema that exists only in the client,
  so that setting the real one is a change. A test had asserted that such a commit is accepted; it now asserts that it is refused. A change of the partitioning alone is still not asserted. In SQL the commit is Iceberg's own.
- **Glue and S3 Tables stage no new table,** by their documents. Only the catalog knows where the files must go, so the table is created before the join, with a property that makes jobs treat it as absent (`ReservedTable`).
  Other engines see an empty table until the commit, and after a failure. We do not drop it, since another job may be about to commit to it.

`HttpCatalogTest` runs Iceberg's own servlet over HTTP. Neither of Amazon's catalogs was run.

## Wrong guesses

- We expected Delta's plan under deletion vectors to ask for two further columns. It also builds the whole struct `_metadata`, which nothing reads, so the rule must know which columns are used.
