package io.evenjoin.resilience.fetch;

import java.io.Serializable;

/** The address at which an executor fetches shuffle blocks on behalf of others. */
public record Proxy(String executor, String host, int port) implements Serializable {}
