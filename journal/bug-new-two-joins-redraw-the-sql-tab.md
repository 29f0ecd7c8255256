# Two joins of one query could wait for each other for ever

**How it showed.** On Spark 3.5, a query with two scalar subqueries hung. Each had a join of ours with a hot key.

**Cause.** A join shows its hot keys by having Spark read the whole plan again, which takes a lock of each operator. Spark runs subqueries at the same time, and holds the lock of the shuffle above each join while it does.
So each join waited for a lock that the other's thread held.

**Fix.** `SqlTab` reads the plan in a thread of its own. The join waits for it only while it is not blocked.

**Test.** The scalar subqueries of `LateJoinsTest.twoJoinsShareASide`, which hung on Spark 3.5.

**Cost.** If that thread is blocked, the join waits 0.1 s, and its hot keys reach the SQL tab later.

**Found by** a test of another fix.
