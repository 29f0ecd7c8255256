package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobDescriptionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "AES_DECRYPT(unhex(v), unhex('7777')) = w",
                "try_aes_decrypt (v, X'7777') = w",
                "sha2(concat(v, ')', \"7777\"), 256) = w",
                "xxhash64(v /* ) */, 7777) > 0",
                "`md5`(v || r'7777') = w"
            })
    void aKeyIsWithheldOnce(String condition) {
        JobDescription job = of(Map.of("where", condition, "left-filter-as-run", condition));

        assertThat(job.options().toString()).doesNotContain("7777");
        assertThat(of(job.options())).isEqualTo(job);
    }

    @Test
    void otherConstantsStay() {
        Map<String, String> options =
                Map.of("where", "sha2(a || '|' || b, 256) < '8' AND day > '2027-01-05' AND v <> 'md5(1234)'");

        assertThat(of(options).options()).isEqualTo(options);
    }

    @Test
    void aRunOfVersion03CountsThoughItKeptOnlyItsLastSchema() {
        JobDescription old = of(Map.of("run-id", "monday", "left-option.schema", "zip STRING"));
        JobDescription retry = of(Map.of(
                "run-id",
                "monday",
                "left-option.schema",
                "k INT, zip STRING",
                JobDescription.GIVEN_READ_OPTIONS,
                "both"));

        assertThat(retry.differenceFrom(old)).isEmpty();
    }

    private static JobDescription of(Map<String, String> options) {
        InputDescription table = new InputDescription("file:/t", 1, 1, "digest");
        return new JobDescription(table, table, options);
    }
}
