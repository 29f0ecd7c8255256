# A folder's name replaced the values of its files' column

**Found by** an independent test of the input formats.

**How it showed.** A column `date` of timestamps lay in `date=2027-01-05`. Every click was at midnight, lost its impression and was padded. `verify` approved.

**Cause.** Spark gives every row its folder's value. evenjoin assumed that the files repeat it, as those of Polars do.

**Fix.** `RepeatedColumns` reads such a column on the driver, and makes it unreadable if a file has another value. A null is no contradiction, since a file may lack the column.
Taking the files' values would have been another guess, and would silently change the results of those who meant the folder's. Statistics exist only in some formats, and a sample would miss a few late events.
A Spark job would be faster for a large table, but it would run before the monitor that ends a wait for lost workers.
The first version shared one of Spark's readers among its threads, and its test then blamed a sound file now and then. A reader reuses its row, and only its copy in each task hides that.

**Test.** `RepeatedColumnsTest`, in all four formats.

**Cost.** The driver reads each repeated column once for a command or a batch. Other tables pay nothing.
