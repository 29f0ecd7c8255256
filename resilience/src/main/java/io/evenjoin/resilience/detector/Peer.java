package io.evenjoin.resilience.detector;

import java.io.Serializable;

/** An executor, and the IP address and port that its shuffle output is fetched from. */
public record Peer(String id, String address, int port) implements Serializable {}
