package io.evenjoin.storage.shim;

import com.github.luben.zstd.ZstdCompressCtx;

/** The binding of zstd in Spark 3.5 can set only the level, so the level's own parameters apply. */
public final class ZstdParameters {
    private ZstdParameters() {}

    public static void set(ZstdCompressCtx zstd, int minMatchBytes, int hashBits) {}
}
