package io.evenjoin.harness.faults.history;

import java.util.List;

/** What a run tested. The figures of a run hold for its commit alone. */
public record Setup(String commit, long seed, List<String> coordinators, List<String> workers) implements Event {}
