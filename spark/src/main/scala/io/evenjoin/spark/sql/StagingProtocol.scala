package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.TaskCounters
import io.evenjoin.spark.write.PartitionText
import io.evenjoin.storage.commit.{FileKind, StagingArea, StagingFolder}
import io.evenjoin.storage.parquet.{DataFile, NewFile}
import java.nio.file.NoSuchFileException
import java.util.Locale
import org.apache.hadoop.fs.{FSDataOutputStream, Path}
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext}
import org.apache.spark.TaskContext
import org.apache.spark.internal.io.{FileNameSpec, HadoopMapReduceCommitProtocol}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.{BasicWriteTaskStats, WriteJobStatsTracker, WriteTaskStats, WriteTaskStatsTracker}
import org.apache.spark.sql.types.StructType
import scala.collection.mutable

/**
 * A commit protocol for Spark's writer that commits nothing. Tasks write to our staging area, and the driver learns the
 * files of the attempts that won.
 *
 * @param constantFolder the partition folder that holds all the files; empty if none
 */
private final class StagingProtocol(staging: StagingArea, constantFolder: String) extends HadoopMapReduceCommitProtocol("", null) {
  @transient private var winners = Seq.empty[DataFile]

  def files: Seq[DataFile] = winners

  override def setupJob(job: JobContext): Unit = ()

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit =
    winners = tasks.flatMap(_.obj.asInstanceOf[Array[String]]).map(_.split(" ", 3)).map(file => new DataFile(file(2), file(0).toLong, file(1).toLong))

  override def abortJob(job: JobContext): Unit = ()

  override def setupTask(task: TaskAttemptContext): Unit = TaskFiles.begin(new TaskFiles(staging, constantFolder))

  override def newTaskTempFile(task: TaskAttemptContext, folder: Option[String], name: FileNameSpec): String =
    s"${StagingFileSystem.SCHEME}:/${TaskFiles.ofThisTask.add(folder.getOrElse(""), name.suffix)}"

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage = {
    val files = TaskFiles.ofThisTask.written
    TaskCounters.addOutput(TaskContext.get(), files.map(_.rows).sum, files.map(_.bytes).sum)
    // Kryo may take only the classes that Spark has registered.
    new TaskCommitMessage(files.map(file => s"${file.rows} ${file.bytes} ${file.name}").toArray)
  }

  override def abortTask(task: TaskAttemptContext): Unit = ()
}

/** The files of one task attempt, by the names under which Spark's writer knows them. */
private final class TaskFiles(staging: StagingArea, constantFolder: String) {
  /** As in Spark, the names sort in the order of the rows. */
  private val attempt = "%05d-%d".formatLocal(Locale.ROOT, TaskContext.getPartitionId(), TaskContext.get().taskAttemptId())
  private val files = mutable.LinkedHashMap.empty[String, File]
  private lazy val source = staging.filesOf(FileKind.PLAIN, attempt)

  /** @param suffix tells readers the file's bucket and compression */
  final class File(number: Int, folder: String, suffix: String) {
    var rows = 0L
    private var created: Option[(String, FSDataOutputStream)] = None

    def create(): FSDataOutputStream = {
      val file = staging match {
        case shared: StagingFolder => createIn(shared)
        case _ => Some(folder.stripPrefix(constantFolder).stripPrefix("/")).filter(_.nonEmpty).fold(source)(source.in).create()
      }
      created = Some(file.name -> new FSDataOutputStream(file.stream, null))
      created.get._2
    }

    def written: Option[DataFile] = created.map { case (name, stream) =>
      val file = new DataFile(name, rows, stream.getPos)
      if (folder.isEmpty) file else file.in(folder)
    }

    private def createIn(shared: StagingFolder): NewFile =
      try shared.create(FileKind.ANY_FORMAT.name(s"${FileKind.numbered(attempt, number)}-${shared.jobId}$suffix"))
      catch {
        case missing: NoSuchFileException if shared.isLocal =>
          throw new EvenJoinException(
            ErrorCode.BAD_OPTION,
            s"A worker does not see the driver's files in ${shared.root.getPath}.",
            "Write to HDFS, or to a folder that all machines share. If they share it, another job has replaced it: run this one again.",
            missing)
      }
  }

  def add(folder: String, suffix: String): String = {
    val name = s"part-${files.size}$suffix"
    files(name) = new File(files.size, folder, suffix)
    name
  }

  def apply(name: String): File = files(name)

  def create(name: String): FSDataOutputStream = files(name).create()

  def written: Seq[DataFile] = files.values.toSeq.flatMap(_.written)
}

private object TaskFiles {
  private val current = new ThreadLocal[TaskFiles]

  def ofThisTask: TaskFiles = current.get

  def begin(files: TaskFiles): Unit = {
    current.set(files)
    TaskContext.get().addTaskCompletionListener[Unit](_ => current.remove())
  }
}

/** Counts each file's rows, for the manifest, and checks each partition's values. */
private final class FileTracker(partitions: StructType, timeZone: String) extends WriteJobStatsTracker {
  override def newTaskInstance(): WriteTaskStatsTracker = new WriteTaskStatsTracker {
    private val byPath = mutable.Map.empty[String, TaskFiles#File]

    override def newRow(path: String, row: InternalRow): Unit =
      byPath.getOrElseUpdate(path, TaskFiles.ofThisTask(new Path(path).getName)).rows += 1

    override def newPartition(values: InternalRow): Unit = for ((column, i) <- partitions.zipWithIndex) {
      PartitionText.requireCanHold(column.name, values.get(i, column.dataType), column.dataType, timeZone)
    }

    override def newFile(path: String): Unit = ()

    override def closeFile(path: String): Unit = ()

    override def getFinalStats(commitMillis: Long): WriteTaskStats = BasicWriteTaskStats(Nil, 0, 0, 0)
  }

  override def processStats(tasks: Seq[WriteTaskStats], commitMillis: Long): Unit = ()
}
