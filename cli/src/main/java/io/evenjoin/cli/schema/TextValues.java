package io.evenjoin.cli.schema;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether the texts of a column may be numbers or times, in any spelling. They may if one of them has more digits
 * than letters, as 9:05 AM has, or if most have a digit, as 9 kg has. Placeholders do not count.
 */
public final class TextValues {
    private static final Pattern PLACEHOLDER =
            Pattern.compile("(?i) *(#[A-Z/]+[!?]?|N/?A|NULL|None|Na[NT]|-?Inf(inity)?|\\\\N) *");

    private final Matcher placeholder = PLACEHOLDER.matcher("");
    private boolean hasFigure;

    /** The values that have a digit, less the words. */
    private long balance;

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
        if (digits > 0) {
            balance++;
        } else if (letters > 0 && !placeholder.reset(value).matches()) {
            balance--;
        }
    }

    public void add(TextValues other) {
        hasFigure |= other.hasFigure;
        balance += other.balance;
    }

    public boolean mayBeNumbers() {
        return hasFigure || balance > 0;
    }
}
