package io.evenjoin.cli.schema;

import java.util.regex.Pattern;

/**
 * Tells whether the texts of a column may be numbers or times, in any spelling. They may if one of them has more digits
 * than letters, as 9:05 AM has, or if all but the placeholders have a digit, as 9 kg has.
 */
public final class TextValues {
    private static final Pattern PLACEHOLDER =
            Pattern.compile("(?i) *(#[A-Z/]+[!?]?|N/?A|NULL|None|Na[NT]|-?Inf(inity)?|\\\\N) *");

    private boolean hasFigure;
    private boolean hasDigit;
    private boolean hasWord;

    public void add(String value) {
        if (hasFigure) {
            return;
        }
        int digits = 0;
        int letters = 0;
        for (int i = 0; i < value.length(); i++) {
            digits += Character.isDigit(value.charAt(i)) ? 1 : 0;
            letters += Character.isLetter(value.charAt(i)) ? 1 : 0;
        }
        hasFigure = digits > letters;
        hasDigit |= digits > 0;
        hasWord = hasWord
                || (digits == 0 && letters > 0 && !PLACEHOLDER.matcher(value).matches());
    }

    public void add(TextValues other) {
        hasFigure |= other.hasFigure;
        hasDigit |= other.hasDigit;
        hasWord |= other.hasWord;
    }

    public boolean mayBeNumbers() {
        return hasFigure || (hasDigit && !hasWord);
    }
}
