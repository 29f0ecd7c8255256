package io.evenjoin.spark.plan;

/** A conjunct that tells our operator how to run its join, and is never evaluated on a pair. */
public interface ConditionMarker {}
