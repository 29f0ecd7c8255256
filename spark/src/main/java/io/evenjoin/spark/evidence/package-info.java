/**
 * What can be known of a join's keys at next to no cost, for the choice between our operator and Spark's: a small
 * sample of its tables, or the partition sizes of Spark's own shuffle. Evidence affects speed only.
 */
package io.evenjoin.spark.evidence;
