# Keys first

**Decision.** Where the profile predicts a saving, a join reads the key columns first, and routes only the rows that may have a partner. The others are dropped
before their other columns are decoded. If the join pads them, the stage `join 1` reads them from the files again. They are never packed or shuffled.

## The problem

In [the profiles of the logs](profiles-of-logs.md), `conversions` moved every row to keep one in a thousand. `look-back`, `shoppers` and `sparse` shuffled most of their rows only to pad them.
