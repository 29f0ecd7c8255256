package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.PageCompressor.Effort;

/**
 * Decides which pages of a column of long values zstd searches for matches. The search takes three quarters of the time, and may save
 * anything from nothing to nearly all bytes. So the column may be a little larger than if every page had the usual search, and a page
 * goes unsearched whenever the bytes that are left over from the earlier ones are likely to cover it. A longer search leaves more over,
 * and is used where that saves time in all.
 */
final class SearchBudget {
    static final double EXTRA_SIZE = 0.065;

    /** One page in so many is searched whatever is left over, because the values may change. */
    private static final int PAGES_PER_SEARCH = 8;

    /** Of those, one in so many has the usual search, and the others the longer one. */
    private static final int SEARCHES_PER_USUAL = 3;

    /** What is allowed follows the pages that shrink most. It rises only by this factor, lest one that hardly shrinks excuse the others. */
    private static final double MAX_RISE = 1.01;

    /** If a page shrinks by more than this under the longer search, the values have changed. */
    private static final double MAX_LONGER_SEARCH_GAIN = 1.1;

    /** The time that the longer search adds to a page, as a multiple of what the usual one adds. */
    private static final double LONGER_SEARCH_TIME = 1.25;

    // How large pages of each kind were lately, as a part of their raw bytes. Unsearched text takes about five bits a
    // character.
    private double usualRatio = 1;
    private double longerRatio = 1;
    private double unsearchedRatio = 5.0 / Byte.SIZE;

    private double spareBytes;
    private int pages;

    Effort effortFor(long rawBytes) {
        if (pages % PAGES_PER_SEARCH == 0) {
            return pages / PAGES_PER_SEARCH % SEARCHES_PER_USUAL == 0 ? Effort.HUFFMAN : Effort.LARGE_TABLE;
        }
        if ((unsearchedRatio - allowedRatio()) * (double) rawBytes <= spareBytes) {
            return Effort.KNOWN_MATCHES_AND_HUFFMAN;
        }
        boolean longerPays = unsearchedRatio - longerRatio > LONGER_SEARCH_TIME * (unsearchedRatio - usualRatio);
        return longerPays ? Effort.LARGE_TABLE : Effort.HUFFMAN;
    }

    void record(Effort effort, long rawBytes, long bytes) {
        double ratio = (double) bytes / (double) rawBytes;
        switch (effort) {
            case HUFFMAN -> usualRatio = Math.min(ratio, MAX_RISE * usualRatio);
            case LARGE_TABLE -> {
                longerRatio = ratio;
                usualRatio = Math.min(usualRatio, MAX_LONGER_SEARCH_GAIN * ratio);
            }
            default -> unsearchedRatio = ratio;
        }
        // A searched page is never a loss, however much it differs from the others.
        double left = allowedRatio() * (double) rawBytes - (double) bytes;
        spareBytes += effort == Effort.KNOWN_MATCHES_AND_HUFFMAN ? left : Math.max(0, left);
        pages++;
    }

    private double allowedRatio() {
        return (1 + EXTRA_SIZE) * usualRatio;
    }
}
