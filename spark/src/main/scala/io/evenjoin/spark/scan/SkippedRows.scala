package io.evenjoin.spark.scan

import org.apache.hadoop.conf.Configuration
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.column.page.PageReadStore
import org.apache.parquet.example.DummyRecordConverter
import org.apache.parquet.filter2.compat.FilterCompat
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.parquet.io.ColumnIOFactory
import org.apache.parquet.schema.MessageType
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.sources.Filter
import scala.jdk.CollectionConverters._
import scala.util.Using

/** Tests a split's statistics against its values. It decodes only the filters' columns, and only where something would be skipped. */
private object SkippedRows {
  def haveNoMatch(file: PartitionedFile, filters: Seq[Filter], translator: FilterTranslator, hadoop: Configuration): Boolean = {
    val input = HadoopInputFile.fromPath(file.toPath, hadoop)
    def open(filter: FilterCompat.Filter) = ParquetFileReader.open(
      input,
      HadoopReadOptions.builder(hadoop, file.toPath).withRange(file.start, file.start + file.length).withRecordFilter(filter).build())
    Using.resource(open(FilterCompat.NOOP)) { whole =>
      val footer = whole.getFileMetaData
      val names = filters.flatMap(_.v2references.map(_.head))
      val columns = new MessageType("filtered", footer.getSchema.getFields.asScala.filter(field => names.exists(field.getName.equalsIgnoreCase)).asJava)
      translator.predicateFor(filters, footer.getSchema, footer.getKeyValueMetaData.get).map(FilterCompat.get(_)).forall { filter =>
        Using.resource(open(filter))(findsAllMatches(_, whole, columns, filter))
      }
    }
  }

  private def findsAllMatches(skipping: ParquetFileReader, whole: ParquetFileReader, columns: MessageType, filter: FilterCompat.Filter): Boolean = {
    val assembly = new ColumnIOFactory(whole.getFileMetaData.getCreatedBy).getColumnIO(columns, whole.getFileMetaData.getSchema)
    def matches(pages: PageReadStore): Int = if (pages == null) 0 else {
      val records = assembly.getRecordReader(pages, new DummyRecordConverter(columns), filter)
      (0 until Math.toIntExact(pages.getRowCount)).count(_ => records.read() != null)
    }
    Seq(skipping, whole).foreach(_.setRequestedSchema(columns))
    val kept = skipping.getRowGroups.asScala.map(_.getStartingPos).zipWithIndex.toMap
    val skipsPages = skipping.getFilteredRecordCount < skipping.getRecordCount
    whole.getRowGroups.asScala.zipWithIndex.filter(_._1.getRowCount > 0).forall { case (group, index) =>
      kept.get(group.getStartingPos) match {
        case Some(place) => !skipsPages || matches(skipping.readFilteredRowGroup(place)) == matches(whole.readRowGroup(index))
        case None => matches(whole.readRowGroup(index)) == 0
      }
    }
  }
}
