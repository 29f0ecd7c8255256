package io.evenjoin.spark.write;

import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/**
 * A token of Spark's lexer.
 *
 * @param word its text, with ASCII's letters in upper case
 * @param isHidden whether it is a comment or white space
 */
record SqlToken(String text, String word, boolean isHidden) {
    static List<SqlToken> of(String sql) {
        int[] given = sql.codePoints().toArray();
        int[] upper = IntStream.of(given)
                .map(c -> c < 128 ? Character.toUpperCase(c) : c)
                .toArray();
        return new SqlBaseLexer(CharStreams.fromString(new String(upper, 0, upper.length)))
                .getAllTokens().stream()
                        .map(token -> new SqlToken(
                                new String(
                                        given, token.getStartIndex(), token.getStopIndex() + 1 - token.getStartIndex()),
                                token.getText(),
                                token.getChannel() != Token.DEFAULT_CHANNEL))
                        .toList();
    }
}
