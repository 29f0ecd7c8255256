# Workers claim units

**Problem.** A join stage had about two tasks for each core, each with a fixed list of units. A fifth to a third of the cores' time was idle on twelve machines. An executor that came later got nothing,
a slow one held the stage up for a whole task, and other jobs waited for a whole task too. The load cap could refuse work only by ending an attempt as killed.

**The rule** is in `StageClaims` and `UnitLedger`. A task starts without work and asks the driver for one unit after another.
