# No memory was left for Spark's shuffle writer

**Decision.** Our charges give way to a consumer of Spark's that has less than a page, or than an eighth of the task's memory.

## The problem

In PySpark with its default heap of 1 GB and eight cores, three of the ten logs failed with `UNABLE_TO_ACQUIRE_MEMORY`: `labels`, `bid-requests` and `shoppers`.
A task's share is 54 MB there. The mapper asks for a third, and [the scan for all its pages](task-guarantees.md#memory), which are larger than the rest.
Both go on if they are refused. But Spark's shuffle writer asks last, and fails the task if it gets nothing.

## Options

| option | verdict |
| --- | --- |
| Do not charge the scan, as Spark does not | Not built. Spark would then fill the heap with shuffle pages beside ours. |
| Cap our charges at a part of the planned share | Not built. The real share is smaller beside cached blocks or a table. |
| Cede whatever is asked | Not built. Spark asks others before the writer spills, so the writer would take the whole charge. |
| Cede only to a consumer that has next to nothing | `labels` finished, but `bid-requests` still failed. |
| **That, and have a larger consumer spill first** | All three finish. |

**Wrong guess.** We expected a writer that spills to get its own memory back. But a task that began alone holds more than its share once the others have begun, and Spark
does not ask a consumer twice that has freed nothing.

The price is that a task may use an eighth more heap than it is charged, or a page, for each of Spark's consumers.
