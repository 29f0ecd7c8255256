package io.evenjoin.cli.batch;

import static io.evenjoin.storage.text.TextFile.BLANK;

import io.evenjoin.cli.batch.BatchFile.Line;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/**
 * Cuts a batch file into joins and statements. Each character belongs to a job, a comment or the blanks between them.
 * Whatever could hide a line from the batch is an error.
 */
final class BatchLexer {
    private static final Pattern BLANKS = pattern("[" + BLANK + "\\f]+");
    private static final Pattern LINE_END = pattern("\n");
    private static final Pattern ANY = pattern("(?s).");

    /** A join line may begin with an option, so here {@code --} needs a blank after it. */
    private static final Pattern COMMENT_BETWEEN_JOBS = pattern("#.*|--(" + BLANK + ".*)?$");

    /** It needs none between a bracketed comment and its statement, unless the line has a join's output or is continued. */
    private static final Pattern COMMENT_OF_STATEMENT = pattern("(?!.*(--out\\b|\\\\))--.*");

    private static final Pattern CONTINUATION = pattern("\\\\(" + BLANK + "+(#.*)?)?$\n?");
    private static final Pattern JOIN_END = pattern("(#.*)?$");
    private static final Pattern WORD_END = pattern("\\s|" + BLANK + "*$|" + CONTINUATION);
    private static final Pattern QUOTED_CONTINUATION = pattern("\\\\" + BLANK + "*\n");
    private static final Pattern QUOTED =
            pattern("'(?:" + QUOTED_CONTINUATION + "|[^'\n])*+'|\"(?:" + QUOTED_CONTINUATION + "|[^\"\n])*+\"");
    private static final Pattern QUOTE = pattern("['\"]");

    /** That of {@code sep=;} is a value. */
    private static final Pattern SEMICOLON_AFTER_JOIN = pattern("(?<!=);(" + BLANK + "+(#.*)?)?$");

    private static final Pattern SQL_START = pattern(
            "(?i)(insert|create|with|select|from|set|reset|use|drop|msck|merge|alter|update|delete|truncate)([\\s;]|$)");
    private static final Pattern SETTING = pattern("(?i)(re)?set\\b");
    private static final Pattern PART_OF_SETTING = pattern("'[^'\n]*'|\"[^\"\n]*\"|`[^`\n]*`|.");
    private static final Pattern SQL_QUOTED = Pattern.compile(SqlText.QUOTED);
    private static final Pattern SQL_COMMENT = Pattern.compile(SqlText.COMMENT);
    private static final Pattern SQL_QUOTE = pattern("['\"`]");
    private static final Pattern BRACKET = pattern("/\\*");
    private static final Pattern STATEMENT_END = pattern(";" + BLANK + "*(--.*|#.*)?$");

    /** The only jobs that Spark would accept as the end of another statement: as a table's alias, and as a comment. */
    private static final Pattern HIDDEN_JOB =
            pattern("\n" + BLANK + "*((?i:reset)" + BLANK + "*(;|$)|(?=--\\w).*--out\\b)");

    private final String text;
    private int position;
    private int line = 1;

    BatchLexer(String text) {
        this.text = text;
    }

    List<Line> jobs() {
        List<Line> jobs = new ArrayList<>();
        for (int start = skipComments(); position < text.length(); start = skipComments()) {
            int number = line;
            if (isAt(SQL_START)) {
                jobs.add(new Line(number, List.of(), Optional.of(text.substring(start, endOfStatement()))));
            } else {
                List<String> words = words();
                if (!words.isEmpty()) {
                    jobs.add(new Line(number, words, Optional.empty()));
                }
            }
        }
        return jobs;
    }

    /**
     * Moves to the next job, and returns where its text starts if it is a statement. Checkpoints know a statement by that
     * text, which has its indentation and the bracketed comments before it.
     */
    private int skipComments() {
        int start = position;
        boolean hasBracketed = false;
        int lineOfDashes = 0;
        while (true) {
            if (skip(LINE_END)) {
                start = hasBracketed ? start : position;
            } else if (isAt(COMMENT_BETWEEN_JOBS)) {
                // Spark must not see a comment that it would read otherwise.
                String comment = take(COMMENT_BETWEEN_JOBS);
                hasBracketed &= comment.startsWith("--") && !comment.endsWith("\\");
            } else if (isAt(BRACKET)) {
                skipSqlComment();
                hasBracketed = true;
            } else if (hasBracketed && skip(COMMENT_OF_STATEMENT)) {
                lineOfDashes = line;
            } else if (!skip(BLANKS)) {
                if (lineOfDashes > 0 && !isAt(SQL_START)) {
                    throw mistake(
                            lineOfDashes,
                            "It is neither a whole join nor the comment of a statement.",
                            "Complete the join, or put a blank after the first two dashes.");
                }
                return start;
            }
        }
    }

    /** Moves past the first semicolon that ends a line, and returns its position. The file's last statement may lack it. */
    private int endOfStatement() {
        int first = line;
        boolean isSetting = isAt(SETTING);
        while (position < text.length() && !isAt(STATEMENT_END)) {
            if (isSetting) {
                // A setting's value, such as a glob, may look like the start of a comment or a string.
                if (isAt(LINE_END)) {
                    throw mistake(first, "A SET must end on its own line, with a semicolon.", "Correct the statement.");
                }
                skip(PART_OF_SETTING);
            } else if (isAt(HIDDEN_JOB)) {
                throw mistake(
                        first,
                        "It starts a statement that takes in the job on line " + (line + 1) + ".",
                        "End the statement with a semicolon.");
            } else {
                skipSqlToken();
            }
        }
        int end = position;
        skip(STATEMENT_END);
        return end;
    }

    private void skipSqlToken() {
        if (isAt(BRACKET) || isAt(SQL_COMMENT)) {
            skipSqlComment();
        } else if (!skip(SQL_QUOTED)) {
            if (isAt(SQL_QUOTE)) {
                throw mistake(line, "It has a quote that is not closed.", "Close it.");
            }
            skip(ANY);
        }
    }

    private void skipSqlComment() {
        int first = line;
        String comment = take(SQL_COMMENT);
        if (comment.isEmpty()) {
            throw mistake(
                    first, "It has a comment that is not closed.", "End it with */. Each /* inside it needs one too.");
        }
        if (comment.startsWith("--") && line > first) {
            throw mistake(
                    first,
                    "It has a comment that ends with a backslash, so Spark would skip the next line too.",
                    "Delete the backslash.");
        }
    }

    private List<String> words() {
        List<String> words = new ArrayList<>();
        while (!skip(JOIN_END)) {
            if (!skip(BLANKS) && !skip(CONTINUATION)) {
                words.add(word());
            }
        }
        return words;
    }

    /** A quote must close on its line, unless that is continued. In a shell, two stray quotes would join their lines. */
    private String word() {
        StringBuilder word = new StringBuilder();
        do {
            String quoted = QUOTED_CONTINUATION.matcher(take(QUOTED)).replaceAll("");
            if (!quoted.isEmpty()) {
                word.append(quoted, 1, quoted.length() - 1);
            } else if (isAt(QUOTE)) {
                throw mistake(
                        line,
                        "It has a quote that is not closed.",
                        "Close it, or continue the line with a backslash. Put a quote that is part of a value in quotes of the other kind.");
            } else if (isAt(SEMICOLON_AFTER_JOIN)) {
                throw mistake(
                        line,
                        "It ends with a semicolon, but is no statement that a batch takes.",
                        "If it has the arguments of a join, delete the semicolon, or put it in quotes.");
            } else {
                word.append(take(ANY));
            }
        } while (!isAt(WORD_END));
        return word.toString();
    }

    private boolean isAt(Pattern token) {
        return matcher(token).lookingAt();
    }

    private boolean skip(Pattern token) {
        Matcher found = matcher(token);
        if (!found.lookingAt()) {
            return false;
        }
        position = found.end();
        line += StringUtils.countMatches(found.group(), '\n');
        return true;
    }

    /** The token's text, which is empty if it is not next. */
    private String take(Pattern token) {
        int start = position;
        skip(token);
        return text.substring(start, position);
    }

    private Matcher matcher(Pattern token) {
        return token.matcher(text).region(position, text.length()).useTransparentBounds(true);
    }

    private static Pattern pattern(String token) {
        return Pattern.compile(token, Pattern.MULTILINE | Pattern.UNIX_LINES);
    }

    private static EvenJoinException mistake(int line, String problem, String remedy) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION, "Line " + line + ": " + problem + " No job was started.", remedy);
    }
}
