package io.evenjoin.spark.report;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;

/** A fragment of HTML. Values are escaped as they go in, except for numbers and other fragments. */
public record Html(String markup) {
    public static Html of(String template, Object... values) {
        return new Html(String.format(
                Locale.ROOT, template, Arrays.stream(values).map(Html::safe).toArray()));
    }

    public static Html join(Stream<Html> parts) {
        return new Html(parts.map(Html::markup).collect(Collectors.joining("\n")));
    }

    private static Object safe(Object value) {
        if (value instanceof Html html) {
            return html.markup;
        }
        return value instanceof Number ? value : StringEscapeUtils.escapeHtml4(String.valueOf(value));
    }
}
