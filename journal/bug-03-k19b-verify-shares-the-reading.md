# `verify` shares some of the job's reading

**Found by** earlier checks of `verify`. This is still open in part.

| what is shared | state |
| --- | --- |
| `--references` trusts names, sizes and times | The note was out of date. Its key has each file's `FileVersion`: the inode and change time, the HDFS id, or the etag. |
| the types of a CSV or of JSON | A text file has no true types, and another inference would only disagree. DuckDB does parse the values itself. |
| the export of an Iceberg table | A second reader would be DuckDB's extension for Iceberg, which its jar does not include, and which it would download at run time. That was not tried. |
