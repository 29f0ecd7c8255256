package io.evenjoin.spark.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ClassLinkerTest {
    private static final AtomicBoolean INITIALIZED = new AtomicBoolean();

    static final class Unused {
        static {
            INITIALIZED.set(true);
        }
    }

    @Test
    void linksWithoutInitialisingAndSkipsWhatIsAbsent() {
        assertThat(ClassLinker.link(Unused.class.getName().replace('.', '/'))).isTrue();
        assertThat(ClassLinker.link("org/apache/spark/Absent")).isFalse();
        assertThat(INITIALIZED).isFalse();
    }

    @Test
    void theListGoesFromTheParserToTheCommit() throws IOException {
        assertThat(ClassLinker.ofFirstStatement())
                .containsSubsequence(
                        "org/apache/spark/sql/catalyst/parser/SqlBaseParser",
                        "io/evenjoin/storage/commit/StagedResult");
    }
}
