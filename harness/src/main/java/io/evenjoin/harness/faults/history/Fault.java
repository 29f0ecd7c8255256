package io.evenjoin.harness.faults.history;

import java.util.List;

/** A fault, from when it was injected until it was undone. */
public record Fault(FaultKind kind, List<String> machines, Span span) implements Event {}
