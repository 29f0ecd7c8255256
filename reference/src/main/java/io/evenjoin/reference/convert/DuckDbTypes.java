package io.evenjoin.reference.convert;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Translates the JSON of a Spark schema to DuckDB's types. Anyone may have written it, so only known types pass.
 *
 * @param binary the type for bytes
 */
record DuckDbTypes(String binary) {
    private static final Map<String, String> RENAMED = Map.of(
            "byte",
            "TINYINT",
            "short",
            "SMALLINT",
            "long",
            "BIGINT",
            "string",
            "VARCHAR",
            "timestamp",
            "TIMESTAMPTZ",
            "timestamp_ntz",
            "TIMESTAMP");

    Map<String, String> ofColumns(JsonNode struct) {
        Map<String, String> types = new LinkedHashMap<>();
        struct.path("fields").forEach(field -> types.put(field.path("name").asText(), of(field.path("type"))));
        return types;
    }

    private String of(JsonNode type) {
        String name = type.isTextual() ? type.asText() : type.path("type").asText();
        if (name.matches("boolean|integer|float|double|date|decimal\\(\\d+,\\d+\\)")) {
            return name.toUpperCase(Locale.ROOT);
        }
        return switch (name) {
            case "binary" -> binary;
            case "array" -> of(type.path("elementType")) + "[]";
            case "map" -> "MAP(" + of(type.path("keyType")) + ", " + of(type.path("valueType")) + ")";
            case "struct" ->
                ofColumns(type).entrySet().stream()
                        .map(field -> DuckDb.identifier(field.getKey()) + " " + field.getValue())
                        .collect(Collectors.joining(", ", "STRUCT(", ")"));
            default ->
                Optional.ofNullable(RENAMED.get(name))
                        .orElseThrow(() -> new EvenJoinException(
                                ErrorCode.UNREADABLE_COLUMN,
                                "verify cannot read an input's column of the type '" + name
                                        + "', unless the input is Parquet.",
                                "Convert the input to Parquet, and join again; nothing was verified."));
        };
    }
}
