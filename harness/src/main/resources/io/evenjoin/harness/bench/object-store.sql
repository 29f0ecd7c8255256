-- The forms of pipelines.sql for plain Parquet on an object store.

-- form: bare
SELECT ${COLUMNS} FROM ${JOIN}

-- form: s3-folder
-- write: INSERT OVERWRITE DIRECTORY 's3a://out/result' USING parquet
SELECT ${COLUMNS} FROM ${JOIN}
