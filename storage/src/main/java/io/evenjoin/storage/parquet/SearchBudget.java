package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.PageCompressor.Effort;

/**
 * Decides which pages of a column of long values zstd searches for matches. The search takes three quarters of the
 * time, and may save anything from nothing to nearly all bytes. So the column gets a budget: it may be
 * {@link #EXTRA_SIZE} larger than if every page had the usual search. A page skips the search if the bytes that earlier
 * pages have saved are likely to pay for that. A longer search saves more bytes, and is used if the searches that it
 * lets others skip make up for its time.
 */
final class SearchBudget {
    static final double EXTRA_SIZE = 0.065;

    /** One page in this many is searched even if the budget could spare it, because the values may change. */
    private static final int PAGES_PER_SEARCH = 8;

    /** Of those, one in this many has the usual search, and the others the longer one. */
    private static final int SEARCHES_PER_USUAL = 3;

    /**
     * The budget follows the pages that compress best. Its ratio rises by at most this factor a page, so that one page
     * that hardly compresses does not raise the budget of all others.
     */
    private static final double MAX_RISE = 1.01;

    /** The most by which the longer search beats the usual one. A larger gain means that the values have changed. */
    private static final double MAX_LONGER_SEARCH_GAIN = 1.1;

    /** The time that the longer search adds to a page, as a multiple of what the usual one adds. */
    private static final double LONGER_SEARCH_TIME = 1.25;

    // The recent ratio of compressed to raw bytes, for each kind of page. Unsearched text starts at about five bits a
    // character.
    private double usualRatio = 1;
    private double longerRatio = 1;
    private double unsearchedRatio = 5.0 / Byte.SIZE;

    private double spareBytes;
    private int pages;

    Effort effortFor(long rawBytes) {
        if (pages % PAGES_PER_SEARCH == 0) {
            return pages / PAGES_PER_SEARCH % SEARCHES_PER_USUAL == 0
                    ? Effort.SEARCH_AND_HUFFMAN
                    : Effort.LONGER_SEARCH;
        }
        if ((unsearchedRatio - allowedRatio()) * (double) rawBytes <= spareBytes) {
            return Effort.KNOWN_MATCHES_AND_HUFFMAN;
        }
        boolean longerPays = unsearchedRatio - longerRatio > LONGER_SEARCH_TIME * (unsearchedRatio - usualRatio);
        return longerPays ? Effort.LONGER_SEARCH : Effort.SEARCH_AND_HUFFMAN;
    }

    void record(Effort effort, long rawBytes, long bytes) {
        double ratio = (double) bytes / (double) rawBytes;
        switch (effort) {
            case SEARCH_AND_HUFFMAN -> usualRatio = Math.min(ratio, MAX_RISE * usualRatio);
            case LONGER_SEARCH -> {
                longerRatio = ratio;
                usualRatio = Math.min(usualRatio, MAX_LONGER_SEARCH_GAIN * ratio);
            }
            default -> unsearchedRatio = ratio;
        }
        // A page that was searched never uses up the budget, however badly it compresses.
        double left = allowedRatio() * (double) rawBytes - (double) bytes;
        spareBytes += effort == Effort.KNOWN_MATCHES_AND_HUFFMAN ? left : Math.max(0, left);
        pages++;
    }

    private double allowedRatio() {
        return (1 + EXTRA_SIZE) * usualRatio;
    }
}
