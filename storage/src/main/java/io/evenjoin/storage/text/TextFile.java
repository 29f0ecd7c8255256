package io.evenjoin.storage.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/** Reads a file that a person has typed, so that it means what an editor shows. */
public final class TextFile {
    /** A regular expression for a blank of any width, such as the no-break space of text copied from a web page. */
    public static final String BLANK = "[\\h\\u200B\\uFEFF]";

    private static final Pattern OUTER_BLANKS = atEitherEnd(BLANK);

    /** A plain space that is left at the end of a property was escaped, and so is meant. */
    private static final Pattern OUTER_UNICODE_BLANKS = atEitherEnd("[" + BLANK + "&&\\P{ASCII}]");

    /** Files that were concatenated have a mark at the start of later lines too. */
    private static final Pattern BYTE_ORDER_MARK = Pattern.compile("(?m)^\\uFEFF+");

    private TextFile() {}

    /** The text, without byte-order marks and with {@code \n} for every line end. */
    public static String read(Path file) throws IOException {
        String text;
        try {
            text = Files.readString(file);
        } catch (CharacterCodingException malformed) {
            throw notUtf8(file);
        }
        // UTF-16 without a mark is valid UTF-8, in which every other character is NUL.
        if (text.indexOf(0) >= 0) {
            throw notUtf8(file);
        }
        return BYTE_ORDER_MARK.matcher(text).replaceAll("").replaceAll("\r\n?", "\n");
    }

    /** Java's properties, without the blanks around keys and values. */
    public static Map<String, String> properties(Path file) throws IOException {
        List<String> lines = read(file).lines().toList();
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < lines.size(); i++) {
            String line = strip(lines.get(i));
            if (line.matches(".*(?<!\\\\)(\\\\\\\\)*\\\\") && !lines.get(i).endsWith("\\")) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "Line " + (i + 1) + " of " + file + " has a blank after its final backslash.",
                        "To continue the line, delete the blank. To end a value with a blank, write \\u0020.");
            }
            text.append(line).append('\n');
        }
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(text.toString()));
        } catch (IllegalArgumentException badEscape) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    file + " has a \\u without four hexadecimal digits after it.",
                    "Double each backslash that is part of a value.",
                    badEscape);
        }
        Map<String, String> values = new HashMap<>();
        properties.forEach((key, value) -> values.put(
                OUTER_UNICODE_BLANKS.matcher(key.toString()).replaceAll(""),
                OUTER_UNICODE_BLANKS.matcher(value.toString()).replaceAll("")));
        return values;
    }

    /** The line without the blanks at its start and end. */
    public static String strip(String line) {
        return OUTER_BLANKS.matcher(line).replaceAll("");
    }

    public static String stripEnd(String line) {
        return line.replaceFirst(BLANK + "++\\z", "");
    }

    private static Pattern atEitherEnd(String character) {
        return Pattern.compile("\\A" + character + "++|" + character + "++\\z");
    }

    private static EvenJoinException notUtf8(Path file) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION,
                file + " is not text in UTF-8.",
                "Save it as UTF-8, and not as UTF-16 (\"Unicode\") or in a Windows code page (\"ANSI\").");
    }
}
