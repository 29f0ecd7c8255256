package io.evenjoin.storage.shim;

import com.github.luben.zstd.ZstdCompressCtx;

/** Overrides the parameters that zstd derives from its level. They change speed and size, but not the format. */
public final class ZstdParameters {
    private ZstdParameters() {}

    /** Zero stands for the level's own setting. */
    public static void set(ZstdCompressCtx zstd, int minMatchBytes, int hashBits) {
        zstd.setMinMatch(minMatchBytes).setHashLog(hashBits);
    }
}
