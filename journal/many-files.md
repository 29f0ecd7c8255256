# Tables of very many files

**Decision.** The command line lists each folder once, and all folders of a level in parallel. The splits are kept. With `spark.evenjoin.footersOnWorkers`, the workers read the
footers of a table of over 10,000 files. Every schema is still compared before the first row is read.

## The problem

The command line listed each folder four times: for files that an overwrite had set aside, for the files, for their versions, and in Spark for their hosts. The second was serial, so 1,200 folders
at 30 ms added 37 s. It also asked three times in each folder for a table format's log. The driver then read each footer twice, for the schema and for the scan, at 3.5 ms each on HDFS.
No added machine helped.

## What changed

| change | by itself |
| --- | --- |
| `TreeListing` keeps versions, hosts and hidden names | One request for each remote folder, not seven. The search for files that are set aside goes below the top only if a job's folder was seen. On a local disk it still always runs, since it also follows links. |
| Partition columns from one file of each folder | It was a ninth of the driver's samples at 100,000 files, all in `Path.getParent`. |
| `ScanSplits` keeps its layout | The gap between the first two scanning stages fell from 2.2 to 1.4 s, and the next from 1.5 to 0.7 s. |
| `Footers` | The driver opens one file for each schema. It was not timed, since on one machine the same cores do the work. |

100,000 local files of 20 rows, in 4,000 folders, on two cores of a busy machine. These are single runs, so compare the CPU seconds:

| | until the first task that reads rows | CPU seconds until then | whole job | its CPU seconds |
| --- | --- | --- | --- | --- |
| `4dc6c761`, with a profiler | 58 s | 92 | 91 s | 150 |
| now, with a profiler | 37 s | 69 | 66 s | 123 |
| stock Spark | 16 s | 30 | 165 s | 264 |

**The goal of a first task no later than Spark's is missed on one machine.** Spark reads one footer before it starts, and evenjoin reads them all, twice. Its tasks
need exact row counts, and a column's type may widen in any file.

## Choices

**Two stages of footers, not one.** The schema is needed before the query is analysed, and the sizes of the wanted columns only afterwards. A summary that served any query would have
an entry for each column of each row group, which is too much for the driver.

**A worker's failure is left to the driver.** It reads those files again. So a corrupt file gives the same error on both ways, and the first bad file is the one that is named.

**Pruning before the listing was not built.** On the command line, a table's columns, the types of its partition columns, and the digest by which a repeated job recognises its
result all come from all files. With `--left-filter "day = 7"` they would come from one day, and the same command could give other columns than before. The scan's own footers are read
only for the partitions that remain.
