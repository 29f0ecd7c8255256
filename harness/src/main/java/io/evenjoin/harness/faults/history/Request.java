package io.evenjoin.harness.faults.history;

import java.util.List;

/** What a client asks for, and what the reference says that it should get. */
public record Request(String out, boolean overwrite, List<String> options, Fingerprint expected) {}
