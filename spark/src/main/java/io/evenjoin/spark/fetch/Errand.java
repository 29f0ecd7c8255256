package io.evenjoin.spark.fetch;

import java.util.List;

/** A request for some of the shuffle blocks that one executor holds. */
record Errand(String executor, String host, int port, List<String> blockIds) {
    private static final int HEAD = 3;

    /** As a JDK type, since Spark's RPC cannot see classes that came with {@code spark.jars}. */
    String[] pack() {
        String[] words = new String[HEAD + blockIds.size()];
        words[0] = executor;
        words[1] = host;
        words[2] = Integer.toString(port);
        System.arraycopy(blockIds.toArray(), 0, words, HEAD, blockIds.size());
        return words;
    }

    static Errand unpack(String[] words) {
        return new Errand(
                words[0], words[1], Integer.parseInt(words[2]), List.of(words).subList(HEAD, words.length));
    }
}
