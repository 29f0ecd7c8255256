package io.evenjoin.core;

import static io.evenjoin.core.KnownBug.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    @Test
    void aFailedAssertionIsExpected() {
        assertThatThrownBy(() -> expectFailure(() -> fail("one row is missing"), "X1", "is missing"))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("one row is missing");
    }

    @Test
    void oneWithAnotherSymptomIsNot() {
        assertThatThrownBy(() -> expectFailure(() -> fail("one row is doubled"), "X1", "is missing"))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aTestThatPassesFails() {
        assertThatThrownBy(() -> expectFailure(() -> null, "X1", ""))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("X1 did not show");
    }

    @Test
    void aBrokenTestFails() {
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw new IOException("no such table");
                        },
                        "X1",
                        ""))
                .isInstanceOf(IOException.class);
    }
}
