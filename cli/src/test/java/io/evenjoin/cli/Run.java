package io.evenjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** What a command did, as its user sees it. */
public record Run(int exitCode, String out, String err) {
    public static Run of(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        String[] words = Stream.of(arguments)
                .flatMap(argument -> argument instanceof List<?> several ? several.stream() : Stream.of(argument))
                .map(String::valueOf)
                .toArray(String[]::new);
        int exitCode = Main.run(new PrintWriter(out, true), new PrintWriter(err, true), words);
        return new Run(exitCode, out.toString(), err.toString());
    }

    /** The last line of stdout. */
    public JsonNode json() {
        try {
            return new ObjectMapper().readTree(out.lines().reduce("", (earlier, later) -> later));
        } catch (JsonProcessingException malformed) {
            throw new AssertionError("The last line is not JSON: " + out, malformed);
        }
    }

    public JsonNode succeeded() {
        assertThat(exitCode).as(err).isZero();
        return json();
    }

    public void failed(int expectedExitCode, String error, String... mentions) {
        assertThat(json().path("error").asText()).as(err).isEqualTo(error);
        assertThat(exitCode).isEqualTo(expectedExitCode);
        assertThat(err).contains(mentions).doesNotContain("\tat ");
    }
}
