package io.evenjoin.core.plan;

/** One executor of the cluster. */
public record Worker(String id, String host) {}
