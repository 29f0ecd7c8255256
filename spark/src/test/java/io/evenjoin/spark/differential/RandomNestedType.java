package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random nested type. Each file may spell it in another of the ways that Parquet allows. */
record RandomNestedType(Kind kind, String leaf, List<RandomNestedType> children) {
    enum Kind {
        LEAF,
        STRUCT,
        LIST,
        MAP
    }

    /** The spellings of each type, with # for the name. */
    private static final String[] LEAVES = {
        "boolean #",
        "int32 #|int32 # (INTEGER(32,true))",
        "int32 # (INTEGER(8,true))",
        "int32 # (DATE)",
        "int64 #|int32 # (INTEGER(32,false))",
        "int64 # (INTEGER(64,false))",
        "int64 # (TIMESTAMP(MICROS,true))|int64 # (TIMESTAMP(MILLIS,true))|int96 #",
        "int64 # (TIMESTAMP(MICROS,false))",
        "float #",
        "double #",
        "int32 # (DECIMAL(9,2))|int64 # (DECIMAL(9,2))|fixed_len_byte_array(4) # (DECIMAL(9,2))",
        "fixed_len_byte_array(16) # (DECIMAL(30,4))|binary # (DECIMAL(30,4))",
        "binary # (STRING)",
        "binary # (STRING)",
        "binary # (STRING)",
        "binary #|fixed_len_byte_array(3) #"
    };

    static RandomNestedType of(Dice dice, int depth) {
        Kind kind = depth == 0 ? Kind.LEAF : dice.pick(Kind.STRUCT, Kind.STRUCT, Kind.LIST, Kind.LIST, Kind.MAP);
        int count = switch (kind) {
            case LEAF -> 0;
            case STRUCT -> dice.pick(1, 2, 3);
            case LIST -> 1;
            case MAP -> 2;
        };
        return new RandomNestedType(
                kind,
                dice.pick(LEAVES),
                IntStream.range(0, count)
                        .mapToObj(child -> of(
                                dice,
                                dice.oneIn(3) || (kind == Kind.MAP && child == 0 && !dice.oneIn(4)) ? 0 : depth - 1))
                        .toList());
    }

    /** Its fields that have only structs above them, as SQL names them. */
    Stream<String> fields(String name) {
        return Stream.concat(
                Stream.of(name),
                IntStream.range(0, kind == Kind.STRUCT ? children.size() : 0)
                        .boxed()
                        .flatMap(child -> children.get(child).fields(name + ".f" + child)));
    }

    /** As a field of a struct or of the file. */
    String field(String name, Dice dice) {
        return kind == Kind.LIST && isPlain(children.get(0)) && dice.oneIn(5)
                ? children.get(0).spell("repeated", name, dice)
                : value(name, dice);
    }

    private String value(String name, Dice dice) {
        return spell(dice.oneIn(4) ? "required" : "optional", name, dice);
    }

    private String spell(String repetition, String name, Dice dice) {
        return repetition + " "
                + switch (kind) {
                    case LEAF -> dice.pick(leaf.split("\\|")).replace("#", name) + ";";
                    case STRUCT -> "group %s { %s }".formatted(name, shuffledFields(dice));
                    case LIST -> "group %s (LIST) { %s }".formatted(name, repeatedPart(name, dice));
                    case MAP ->
                        "group %s (MAP) { repeated group %s { %s %s } }"
                                .formatted(
                                        name,
                                        dice.pick("key_value", "map (MAP_KEY_VALUE)"),
                                        children.get(0).spell("required", "key", dice),
                                        children.get(1).value("value", dice));
                };
    }

    private String shuffledFields(Dice dice) {
        List<String> fields = new ArrayList<>();
        children.forEach(child -> fields.add(child.field("f" + fields.size(), dice)));
        Collections.shuffle(fields, new Random(dice.number()));
        return String.join(" ", fields);
    }

    private String repeatedPart(String list, Dice dice) {
        RandomNestedType element = children.get(0);
        if (isPlain(element) && dice.oneIn(3)) {
            String anyName = element.children.size() == 1 ? "array" : "item";
            return element.spell("repeated", dice.pick("array", list + "_tuple", anyName), dice);
        }
        return "repeated group %s { %s }"
                .formatted(dice.pick("list", "bag"), element.value(dice.pick("element", "item"), dice));
    }

    private static boolean isPlain(RandomNestedType type) {
        return type.kind == Kind.LEAF || type.kind == Kind.STRUCT;
    }
}
