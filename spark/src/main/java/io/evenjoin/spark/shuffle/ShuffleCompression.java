package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.settings.Setting;
import java.util.Locale;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** How the frames of a shuffle are compressed. journal/shuffle-compression.md has what each saves and costs. */
enum ShuffleCompression {
    NONE,

    /** Compresses only text. LZ4 finds next to nothing in bit-packed records. */
    LZ4,

    /** Compresses the text and the records, each by itself. */
    ZSTD;

    static ShuffleCompression of(SparkContext spark, SQLConf conf) {
        String choice = Setting.SHUFFLE_COMPRESSION.choice(conf, "auto", "none", "lz4", "zstd");
        if (!choice.equals("auto")) {
            return valueOf(choice.toUpperCase(Locale.ROOT));
        }
        return spark.isLocal() || spark.getConf().getBoolean("spark.shuffle.compress", true) ? NONE : LZ4;
    }

    /** Returns a codec for one stream. */
    Frame.Codec newCodec() {
        return switch (this) {
            case NONE -> Frame.Codec.PLAIN;
            case LZ4 -> new CompressingCodec.Lz4();
            case ZSTD -> new CompressingCodec.Zstandard();
        };
    }
}
