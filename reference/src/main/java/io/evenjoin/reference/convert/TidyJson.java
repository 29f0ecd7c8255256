package io.evenjoin.reference.convert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;

/** Copies JSON with one row on each line, and with numbers as text, since DuckDB would round them to doubles. */
final class TidyJson {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .rootValueSeparator("\n")
            .build();

    private TidyJson() {}

    static void copy(Reader source, Writer target) throws IOException {
        try (JsonParser from = JSON.createParser(source);
                JsonGenerator to = JSON.createGenerator(target)) {
            for (JsonToken token = from.nextToken(); token != null; token = from.nextToken()) {
                if (token.isNumeric()) {
                    to.writeString(from.getText());
                } else if (token == JsonToken.START_OBJECT
                        || !to.getOutputContext().inRoot()) {
                    to.copyCurrentEvent(from);
                }
            }
        }
    }
}
