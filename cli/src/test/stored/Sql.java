import org.apache.spark.sql.SparkSession;

/** Runs the statements in its arguments in Spark with evenjoin's extension. Semicolons separate them. */
class Sql {
    public static void main(String[] texts) throws Exception {
        try (SparkSession spark = SparkSession.builder().master("local[2]").getOrCreate()) {
            for (String statement : String.join(";", texts).split(";")) {
                if (!statement.isBlank()) {
                    spark.sql(statement);
                }
            }
        }
    }
}
