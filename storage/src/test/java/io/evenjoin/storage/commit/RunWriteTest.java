package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.KilledRuns.Kind;
import io.evenjoin.storage.commit.KilledRuns.Meanwhile;
import java.io.IOException;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link KilledRuns} on a local disk. The trial with the most kills stops at every call, and the others at every fourth. */
@Tag("exhaustive")
class RunWriteTest {
    private static final Configuration HADOOP = new Configuration();

    @TempDir
    private java.nio.file.Path scratch;

    static Stream<Arguments> trials() {
        return Stream.of(Kind.values())
                .flatMap(kind -> Stream.of(Meanwhile.values())
                        .flatMap(meanwhile -> Stream.of(true, false)
                                .filter(exists -> exists
                                        || kind == Kind.APPEND
                                        || kind == Kind.WHOLE
                                        || meanwhile == Meanwhile.ANOTHER_LOAD)
                                .map(exists -> Arguments.of(kind, exists, meanwhile))));
    }

    @ParameterizedTest
    @MethodSource("trials")
    void aWriteTakesEffectOnceWhereverItIsKilled(Kind kind, boolean exists, Meanwhile meanwhile) throws IOException {
        KilledRuns.check(
                kind,
                exists,
                meanwhile,
                meanwhile == Meanwhile.MORE_KILLS ? 1 : 4,
                () -> new CommitFixture(HADOOP, new Path(scratch + "/" + UUID.randomUUID() + "/a b%20c")));
    }
}
