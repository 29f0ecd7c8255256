package io.evenjoin.spark.lookout;

import java.io.Serializable;

/** An executor, and the IP address and port that its shuffle output is fetched from. */
record Peer(String id, String address, int port) implements Serializable {}
