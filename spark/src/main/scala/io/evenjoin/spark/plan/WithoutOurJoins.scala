package io.evenjoin.spark.plan

/** Makes a plan in which no join may be ours. */
private[spark] object WithoutOurJoins {
  private val planning = ThreadLocal.withInitial[Boolean](() => false)

  def apply[T](plan: => T): T = {
    planning.set(true)
    try plan
    finally planning.remove()
  }

  /** Whether this thread is making such a plan. */
  def isBeingPlanned: Boolean = planning.get
}
