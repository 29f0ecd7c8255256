-- Functions of Spark SQL that are common in conditions, and that DuckDB lacks or defines otherwise.
CREATE MACRO nvl(a, b) AS coalesce(a, b);
CREATE MACRO isnotnull(a) AS a IS NOT NULL;
CREATE MACRO startswith(text, prefix) AS starts_with(text, prefix);
CREATE MACRO endswith(text, suffix) AS ends_with(text, suffix);
CREATE MACRO size(list) AS len(list);
CREATE MACRO pmod(a, b) AS (a % b + b) % b;
CREATE MACRO try_divide(a, b) AS a / nullif(b, 0);
CREATE MACRO to_date(moment) AS moment::DATE;
CREATE MACRO datediff(later, earlier) AS later::DATE - earlier::DATE;
CREATE MACRO date_add(moment, days) AS moment::DATE + days;
CREATE MACRO date_sub(moment, days) AS moment::DATE - days;
CREATE MACRO unix_timestamp(moment) AS floor(epoch(moment))::BIGINT;
CREATE MACRO unix_micros(moment) AS epoch_us(moment);
