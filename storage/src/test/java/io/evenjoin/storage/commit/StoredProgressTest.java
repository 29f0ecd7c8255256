package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.progress.FinishedWork;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checked-in sample of each revision must never change. */
class StoredProgressTest {
    private static final String PREVIOUS = "5feceb66ffc86f38d952786c6d696c79";

    @Test
    void theSampleOpensWholeAndIsWrittenAsItIs() throws IOException {
        Progress progress = StoredProgress.read(sample(), PREVIOUS).orElseThrow();

        FinishedWork work = progress.work();
        assertThat(work.keysFirst())
                .contains(new KeysFirstPlan(
                        KeysFirstPlan.Form.BITS,
                        new Both<>(true, false),
                        new Both<>(0.25, 1.0),
                        -1,
                        3,
                        new Both<>(0, 64),
                        false));
        assertThat(work.splits().ids()).containsOnly(Long.MIN_VALUE, 7L);
        assertThat(work.splits().rows().plus(work.keys().rows()).stored()).isEqualTo(22);
        assertThat(new Long[] {-2L, -1L, 0L, 1L})
                .filteredOn(work.keys().ranges()::contains)
                .containsExactly(-1L, 0L);
        assertThat(progress.lengths().values()).containsOnly(900L, 80L);
        assertThat(StoredProgress.of(PREVIOUS, progress).toJson()).isEqualTo(sample());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "resultRevision":   | "resultRevision":9
            "seed":42,          | ''
            "seed":42,          | "seed":42,"more":1,
            [0,1073741824]      | [1073741824,0]
            [0,1073741824]      | null
            "name":"day         | "name":"../day
            "folder":"day=1"    | "folder":".."
            "previous":"5       | "previous":"6
            4294967295}]}       | 4294967295}]
            """)
    void anEntryThatCannotBeTrustedIsNotRead(String text, String replacement) throws IOException {
        assertThat(StoredProgress.read(sample().replace(text, replacement), PREVIOUS))
                .isEmpty();
    }

    /** A new revision of results makes every record void, and is no change of the format. */
    private static String sample() throws IOException {
        try (InputStream in =
                StoredProgressTest.class.getResourceAsStream("progress-" + StoredProgress.REVISION + ".json")) {
            return new String(in.readAllBytes(), UTF_8)
                    .strip()
                    .replace("\"resultRevision\":2", "\"resultRevision\":" + Manifest.REVISION);
        }
    }
}
