package io.evenjoin.spark.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.commons.text.StringSubstitutor;

/** A fragment of HTML. Values are escaped as they go in, except for numbers and other fragments. */
public record Html(String markup) {
    public static Html of(String template, Object... values) {
        return new Html(String.format(
                Locale.ROOT, template, Arrays.stream(values).map(Html::safe).toArray()));
    }

    public static Html join(Stream<Html> parts) {
        return new Html(parts.map(Html::markup).collect(Collectors.joining("\n")));
    }

    /** A large number above its label. */
    public static Html figure(Object value, String label) {
        return of("<div><b>%s</b>%s</div>", value, label);
    }

    /** Reads a page's template from beside a class, and replaces each of its variables with the part of that name. */
    public static String fill(Class<?> owner, String template, Map<String, Html> parts) throws IOException {
        try (InputStream text = owner.getResourceAsStream(template)) {
            return new StringSubstitutor(part -> parts.get(part).markup())
                    .setDisableSubstitutionInValues(true)
                    .replace(new String(text.readAllBytes(), UTF_8));
        }
    }

    private static Object safe(Object value) {
        if (value instanceof Html html) {
            return html.markup;
        }
        return value instanceof Number ? value : StringEscapeUtils.escapeHtml4(String.valueOf(value));
    }
}
