# One data path

**Decision.** Four pieces of work rework the same classes: the cost of a row, the use of a cluster's cores, the writes of pipelines, and the
sharing of a batch's work. We first fixed the interfaces between them, so that each could be built by itself.

    scan --> route --> work units --> projection --> row group encoder --> file writer --> commit
          |         |              |              |                     |               |
        Batch   RoutedTables   OutputBatch    OutputBatch            RowGroup        DataFile

## The problem

A throw-away join in plain Java, for one schema and no skew, took 0.3 to 0.4 of our CPU on `uniform`, through real shuffle files and into Parquet
of the same size. On 32 machines our tasks computed for 30% of the cores' time. And one computed column cost a write its writer and its commit,
which made it 20 times slower. Mending these one by one would have rewritten the writer three times.

## The design that we began with, and what we changed

| proposed | taken | why |
| --- | --- | --- |
| A join task is a list of `WorkUnit`s, and `RoutedTables` owns the shuffles | as proposed | |
| The writer is an encoder and a file writer; `DataFile` has all that a commit needs | as proposed | |
| One `Projection` for all that is between the join and the write | as proposed | |
| One dictionary for each column and job, with an escape | as proposed, for text and binaries | Numbers gain little: they are bit-packed anyway. |
| The widths of numbers are frozen in the plan, from the footers, with an escape | **no:** each frame states its own | A side that Spark computes has no footers, and neither has a computed column. Widths from the rows themselves cannot be wrong, so they need no escape. They are also narrower, since ids that rise through a file differ little within a frame. |
| A `ConstantColumn` | **no** | A number that never changes already has a width of no bits. |
| A `HashRange` for buckets, parts and remainders | **no** | Nothing that we built needed more than `KeyOrder`. |

A `DictionaryColumn` is a type of its own, and not a `BytesColumn` with optional ids. Code that forgets it then fails at a cast, and does not read
empty strings. Its values that the dictionary lacks are in a second column with the same rows, so every operation on it is one on integers and one on
plain bytes, which both exist already.
