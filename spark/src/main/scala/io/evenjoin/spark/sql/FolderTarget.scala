package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.catalog.{CatalogPartitions, PartitionSpellings}
import io.evenjoin.spark.execution.output.JoinOutcome
import io.evenjoin.spark.guard.RestoreTables
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.scan.{RealPaths, ScannedFiles}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.{RunningStatement, RunStatement, StatementDigest, TableNames}
import io.evenjoin.spark.write.{FixedTime, Partitioning}
import io.evenjoin.storage.commit.{
  Committed, CommitterOutput, FolderOutput, InPlaceOutput, InputDescription, JobDescription, Manifest, Output, PendingCatalog, RerunPolicy,
  RunWrite, Statement, StorageFailure}
import io.evenjoin.storage.parquet.{DataFile, FileOptions}
import io.evenjoin.storage.store.Location
import java.io.FileNotFoundException
import java.util.{Collections, Locale, Optional, UUID}
import java.util.function.Consumer
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.NamedExpression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.command.CommandUtils
import org.apache.spark.sql.execution.datasources.{FileIndex, InsertIntoHadoopFsRelationCommand}
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.control.NonFatal

/**
 * A folder of Parquet files, which may be a table of Spark's or Hive's. Spark's own command deletes
 * the old files first; here they go only once the new ones are committed.
 *
 * {{{
 *   the write                                       the commit
 *   to a new folder, or overwrite of all of it      FolderCommit: the folder appears, or is swapped
 *   append                                          InPlaceCommit: files move in
 *   overwrite of static or dynamic partitions       InPlaceCommit: each partition is swapped
 *   any of them, on an object store                 CommitterCommit: new files appear, then the old go
 * }}}
 */
final class FolderTarget private (
    spark: SparkSession,
    command: ParquetCommand,
    override val fileOptions: FileOptions,
    ofBatch: Option[FolderTarget.Once],
    hasOurWriter: Boolean = true,
    showsManifest: Boolean = true)
    extends WriteTarget {
  import FolderEffect._
  import FolderTarget._

  private val write = command.write
  private lazy val hadoop = spark.sessionState.newHadoopConfWithOptions(write.options)
  private lazy val root: Path = write.outputPath.getFileSystem(hadoop).makeQualified(write.outputPath)
  private lazy val catalog = write.catalogTable.flatMap(CatalogPartitions.of(spark, _, root))

  lazy val isOnObjectStore: Boolean = !FolderOutput.supports(hadoop, root)

  private val hasRunId = Setting.RUN_ID.text(spark.sessionState.conf).nonEmpty && ofBatch.isEmpty

  /** RunIdStrategy refuses a run id on an object store. */
  private lazy val named: Option[RunStatement] =
    if (hasRunId && !isOnObjectStore) Some(new RunStatement(spark, write, Location.of(root, hadoop).path, command.staticFolder)) else None

  private lazy val run: Option[RunWrite] = named.map(own => runUnder(own, own.id))

  private def runUnder(own: RunStatement, id: String) =
    RunWrite.of(hadoop, root, id, own.kind, replaced(_).asJava, spark.withActive(choiceOnRerun), own.shapeIn03)

  private lazy val once = ofBatch.orElse(run.map(own => Once(() => own.name, () => (), own.namesAnotherWrite)))

  /** Looked up only if the write lies over one of our joins, since it lists the folder. */
  private lazy val effect: FolderEffect = {
    val entries =
      try Some(root.getFileSystem(hadoop).listStatus(root))
      catch { case _: FileNotFoundException => None }
    def isPartitioned = entries.exists(_.exists(entry => entry.isDirectory && entry.getPath.getName.contains("=")))
    // Others may write into the same missing folder at once, and these writes cannot start over.
    def isAmongOthers = (ofBatch.nonEmpty || hasRunId || !hasOurWriter) && (write.mode == SaveMode.Append || command.overwritesDynamically)
    // An object store cannot make a folder appear at once, and a rerun must do as the interrupted run did.
    def mayResumeOnStore = isOnObjectStore && Seq(SaveMode.Append, SaveMode.Overwrite).contains(write.mode)
    def isMissing = entries.isEmpty || (isOnObjectStore && CommitterOutput.isUnfinished(hadoop, root))
    def creates = catalog.isEmpty && !isAmongOthers && !mayResumeOnStore && isMissing
    write.mode match {
      case _ if write.ifPartitionNotExists && catalog.forall(_.has(write.staticPartitions)) =>
        throw WritePolicy.refusal("it is conditional on a partition's absence, and the catalog does not show that")
      case SaveMode.Overwrite if isOnObjectStore && entries.exists(_.exists(entry => entry.isFile && entry.getPath.depth == root.depth)) =>
        throw WritePolicy.refusal("its path is one object, and not a folder")
      case SaveMode.Overwrite if command.staticFolder.nonEmpty && !command.overwritesDynamically => ReplaceStatic
      case mode if creates => Create(overwrites = mode == SaveMode.Overwrite && !command.overwritesDynamically)
      case SaveMode.Append => Append
      case SaveMode.Overwrite if command.overwritesDynamically => ReplaceDynamic
      case SaveMode.Overwrite => if (catalog.nonEmpty || isPartitioned) ReplacePartitioned else ReplaceFlat
      case SaveMode.ErrorIfExists if run.exists(_.mayHaveHappened) => Create(overwrites = false)
      case _ => throw WritePolicy.refusal(WritesNothing)
    }
  }

  private lazy val ownInputs: Seq[FileIndex] = listingsOf(root, query)

  private lazy val mayReadItsFolder = mayRead(Seq(root))

  private def mayReadPartitions(folders: java.util.List[String]): Boolean = mayRead(folders.asScala.toSeq.map(Location.child(root, _)))

  private def mayRead(folders: Seq[Path]): Boolean = spark.withActive {
    val real = new RealPaths(hadoop)
    folders.exists(new OwnInput(spark, _, real).isPossible(query, RunningStatement.query(spark)))
  }

  override def query: LogicalPlan = command.query

  override def columns: Seq[NamedExpression] = command.columns

  override def partitioning: Partitioning = command.partitioning

  override def output(spark: SparkSession): Output = {
    // First, since it refuses a path that the checks below could not even name.
    val isAtomic = !isOnObjectStore
    partitionElsewhere.foreach(reason => throw WritePolicy.refusal(reason))
    if (LinkedFolders.isLink(root) && !(effect.isInPlace && root.getFileSystem(hadoop).exists(root))) {
      throw WritePolicy.refusal("its folder is a symbolic link")
    }
    val plain =
      if (!isAtomic) throughCommitter
      else if (effect.isInPlace) ofBatch.fold(inPlace.creatingInOneStep)(_ => inPlace)
      else catalog.map(_.id).fold(folder)(folder.withCatalog)
    run.fold[Output](plain)(_.recording(plain))
  }

  override def canMergeFiles: Boolean =
    fileOptions.maxFileRows == FileOptions.DEFAULT.maxFileRows && WritePolicy.unlessRefused(isOnObjectStore).contains(false)

  override def overwrites: Boolean = effect.overwrites

  override def description: String = {
    val constant = if (command.constants.isEmpty) "" else s", in ${partitioning.constantFolder}"
    val varying = if (partitioning.fields.isEmpty) "" else partitioning.fields.asScala.map(_.name).mkString(", by [", ", ", "]")
    val promise = if (isOnObjectStore) s"through ${throughCommitter.committer}, ${effect.onObjectStore}" else effect.description
    s"${write.outputPath}$constant$varying, $promise"
  }

  /** Another driver may finish the interrupted commit that the run's record has shown, so the record is then asked again. */
  override def finishInterrupted(): Option[Committed] = {
    if (!isOnObjectStore && (effect.isInPlace || ownInputs.nonEmpty)) inPlace.requireNothingDisplaced()
    for (own <- named) {
      own.claim()
      if (own.id != own.givenId) runUnder(own, own.givenId).requireNoOldEntry()
    }
    skipIfRecorded()
      .orElse(if (!isOnObjectStore && effect.isInPlace) inPlace.finishInterrupted().toScala else None)
      .orElse(if (run.exists(_.resumes)) skipIfRecorded() else None)
      .orElse {
        if (choiceOnRerun != RerunPolicy.Choice.KEEP) requireWholeInput()
        None
      }
  }

  /** The retry may have dropped the partitions from the catalog, which leaves the files of an external table. */
  private def skipIfRecorded(): Option[Committed] = run.flatMap(_.decide().toScala).map { names =>
    val files = root.getFileSystem(hadoop)
    val written = partitionsOf(names.asScala.map(new DataFile(_, 0, 0)).asJava)
    tellSpark(catalog.foreach(_.add(written.filter(folder => folder.nonEmpty && files.exists(Location.child(root, folder))))))
    NothingWritten
  }

  /** For a write that is not the rerun of an interrupted commit. */
  private def requireWholeInput(): Unit =
    if (isOnObjectStore) {
      if (effect.overwrites && mayReadItsFolder) throughCommitter.requireNoInterruptedOverwrite()
      else if (effect.overwrites) throughCommitter.requireNoRerunWithOtherValues()
    } else if (mayCommitAPart) inPlace.requireNoPartRead()

  private def mayCommitAPart: Boolean = (effect.overwrites || once.nonEmpty) && ownInputs.nonEmpty

  override def idOfRun: Option[String] = run.map(_.name)

  override def hasLostItsNewFolder(failure: Throwable): Boolean = failure match {
    case taken: EvenJoinException => taken.code == ErrorCode.OUTPUT_EXISTS && effect == Create(false) && command.overwritesDynamically
    case _ => false
  }

  override def beforeCommit(): Unit = {
    if (write.ifPartitionNotExists && catalog.exists(_.has(write.staticPartitions))) {
      throw new EvenJoinException(
        ErrorCode.OUTPUT_EXISTS,
        s"The partition ${command.staticFolder} of $root was added while this statement ran, and it says IF NOT EXISTS. It has written nothing.",
        "Leave the partition as it is, or run the statement without IF NOT EXISTS to replace it.")
    }
    if (effect == ReplaceStatic) requireOneSpelling(Seq(command.staticFolder))
  }

  override def afterCommit(spark: SparkSession, manifest: Manifest): Unit = {
    if (!hasManySteps && manifest != NothingWritten.manifest) announceWhole(manifest)
    named.foreach(_.succeeded())
  }

  private def announceWhole(manifest: Manifest): Unit = {
    try {
      tellSpark(updateCatalog(manifest.files))
      RestoreTables.suspended(ofBatch.foreach(_.record()))
      catalog.foreach(table => new PendingCatalog(hadoop, root.toString, table.hasId(_)).delete(manifest))
    } catch { case NonFatal(failure: Exception) if !failure.isInstanceOf[EvenJoinException] => throw StorageFailure.unknown(root, failure) }
  }

  override def unknownOutcome(failure: EvenJoinException): EvenJoinException =
    if (effect == Append) InPlaceOutput.unknown(root, failure) else failure

  private def hasInterruptedRun: Boolean =
    if (isOnObjectStore && write.mode == SaveMode.Ignore) CommitterOutput.isUnfinished(hadoop, root)
    else if (isOnObjectStore) write.mode != SaveMode.Overwrite && new CommitterOutput(hadoop, root, statement, "").hasInterruptedRun
    else inPlace.hasInterruptedRun || (mayCommitAPart && inPlace.halfDoneInput.isPresent)

  /** For files that another writer has laid out. A swap of the named partition would leave out any others. */
  def requireWithinPartition(files: Seq[DataFile]): Unit =
    for (file <- files.find(file => effect == ReplaceStatic && !file.name.startsWith(s"${command.staticFolder}/"))) {
      throw WritePolicy.refusal(s"Its PARTITION clause names ${command.staticFolder}, but its rows belong in ${file.folder}")
    }

  /** Whether a crash can interrupt its commit. */
  private def hasManySteps: Boolean = isOnObjectStore || effect.isInPlace

  private def folder: FolderOutput = {
    val whole = FolderOutput.of(hadoop, root.toString).asInSpark
    if (showsManifest) whole else whole.withHiddenManifest
  }

  private def inPlace = catalog.map(_.id).foldLeft(InPlaceOutput.of(hadoop, root.toString, statement))(_.withCatalog(_))

  /**
   * The output on an object store. It refuses an overwrite of the query's own input: after a crash, a rerun would read
   * both the old rows and the new.
   */
  private def throughCommitter: CommitterOutput = {
    if (root.isRoot) throw WritePolicy.refusal("it writes to the root of a file system")
    if (effect.overwrites && ownInputs.nonEmpty) throw WritePolicy.refusal("it overwrites its own input on an object store")
    command.ownCommitter.foreach(name => throw WritePolicy.refusal(s"it has its own committer, $name"))
    new CommitterOutput(hadoop, root, statement, partitioning.constantFolder, effect == Create(false))
  }

  private def statement: Statement = {
    val register: Consumer[java.util.List[DataFile]] = files => spark.withActive(announce(files))
    val appends = write.mode != SaveMode.Overwrite
    val reruns = new RerunPolicy(choiceOnRerun, appends, isOtherLine(_), mayReadPartitions(_), () => ownInputs.nonEmpty)
    new Statement(
      files => {
        if (effect == ReplaceDynamic) requireOneSpelling(foldersOf(files))
        replaced(files).asJava
      },
      folders => spark.withActive(digest(folders.asScala.toSeq)).toJava,
      Optional.of(register),
      reruns)
  }

  /** A batch's optimizer does not know its lines, and leaves their records to its commits, which do. */
  private def isOtherLine(id: String): Boolean = once.fold(spark.conf.getOption(FixedTime.Key).nonEmpty)(_.isOfBatch(id))

  private def replaced(files: java.util.List[DataFile]): Seq[String] = effect match {
    case ReplaceStatic => Seq(command.staticFolder)
    case ReplaceDynamic => foldersOf(files)
    case _ => if (effect.overwrites) Seq("") else Nil
  }

  private def requireOneSpelling(replaced: Seq[String]): Unit = spark.withActive {
    new PartitionSpellings(root.getFileSystem(hadoop), root, DataTypeUtils.fromAttributes(write.partitionColumns))
      .requireNoOther(replaced, catalog)
  }

  /** Whether it is an overwrite that can simply run again, as far as its plan shows. */
  private def isRepeatable = effect.overwrites && run.isEmpty && !mayReadItsFolder

  /** The digest by which a rerun is recognised. A line of a batch has no program that could hide a read of its folder. */
  private def digest(replaced: Seq[String]): Option[Statement.Digest] =
    if (isRepeatable && (once.nonEmpty || !hasManySteps)) None
    else if (once.nonEmpty) once.map(_.id()).map(Statement.Digest.ofName)
    else {
      val change = Seq(effect.description, command.staticFolder, write.outputColumnNames, write.partitionColumns.map(_.name))
      val written = RunningStatement.query(spark)
      def unique = UUID.randomUUID.toString.replace("-", "")
      Some(
        if (isRepeatable) Statement.Digest.ofRepeatableOverwrite(written.flatMap(identityOf(_, change)).getOrElse(unique))
        else Statement.Digest.ofRows(digestOfRows(written, change, replaced).getOrElse(unique)))
    }

  /** A function or an unknown source may read the folder, and other constants may have been taken from it. */
  private def identityOf(written: LogicalPlan, change: Seq[Any]): Option[String] = {
    val tables = TableNames.in(written)
    if (OwnInput.hasFunctions(written) || tables.contains(None)) None else StatementDigest.formOf(written, change :+ tables)
  }

  private def digestOfRows(written: Option[LogicalPlan], change: Seq[Any], replaced: Seq[String]): Option[String] = {
    val real = new RealPaths(hadoop)
    val folders = for (base <- Seq(root, real.ofFolder(root)).distinct; folder <- replaced) yield Location.child(base, folder)
    def isReplaced(file: Path) = folders.nonEmpty && Seq(file, real.ofFile(file)).distinct.exists(path => folders.exists(isIn(path, _)))
    // To complete an overwrite that has not read its folder would keep what others have added since.
    if (effect.overwrites && ownInputs.isEmpty && written.exists(OwnInput.hasRowsOfAProgram)) None
    else StatementDigest.ofRows(spark, query, written, change, isReplaced, allowsChance = true)
  }

  /** A commit of many steps calls this before its last step, so that a crash here still counts as an interruption. */
  private def announce(files: java.util.List[DataFile]): Unit = {
    run.foreach(_.finish(files))
    tellSpark(updateCatalog(files))
    RestoreTables.suspended(ofBatch.foreach(_.record()))
  }

  /** Does what Spark's command does last. */
  private def tellSpark(changeCatalog: => Unit): Unit = RestoreTables.suspended {
    CatalogPartitions.withRetries(changeCatalog)
    write.fileIndex.foreach(_.refresh())
    spark.sharedState.cacheManager.recacheByPath(spark, root, root.getFileSystem(hadoop))
    write.catalogTable.foreach(CommandUtils.updateTableStats(spark, _))
  }

  /** As in Spark, a partition that the statement names in full exists afterwards, even without rows. */
  private def partitionsOf(files: java.util.List[DataFile]): Seq[String] =
    if (write.staticPartitions.size == write.partitionColumns.size) Seq(command.staticFolder) else foldersOf(files)

  private def updateCatalog(files: java.util.List[DataFile]): Unit = catalog.foreach { partitions =>
    val written = partitionsOf(files)
    partitions.add(written)
    if (effect == ReplaceStatic || effect == ReplacePartitioned) partitions.dropEmptied(write.staticPartitions, kept = written)
  }

  /**
   * Names a partition that the write may touch and that lies outside the table's folder. The answer is cached in the command,
   * because Spark plans that several times and a table may have very many partitions.
   */
  private def partitionElsewhere: Option[String] = write.getTagValue(PartitionElsewhere).getOrElse {
    def touched = if (effect == Append || effect == ReplaceDynamic) command.constants.toMap else write.staticPartitions
    def levels = partitioning.constantFolder.split('/').toList.filter(_.nonEmpty).map(Option(_)) ++ partitioning.fields.asScala.map(_ => None)
    def linked = if (effect.isInPlace) LinkedFolders.partitionIn(root, levels) else None
    val found = catalog.flatMap(_.elsewhere(touched)).map(partition => s"its partition $partition has a location of its own")
      .orElse(linked.map(partition => s"its partition $partition is a symbolic link, or lies on another device"))
    write.setTagValue(PartitionElsewhere, found)
    found
  }
}

object FolderTarget extends SQLConfHelper {

  /**
   * Makes a write take effect once, for a caller that recognises reruns by itself, as a batch with a checkpoint does.
   * The inputs may have changed in between.
   *
   * @param id is equal for the runs of which only one may take effect
   * @param record is called once the files are in place, before the commit counts as complete
   * @param isOfBatch whether an id is that of one of the caller's writes, each of which settles its own interrupted run
   */
  final case class Once(id: () => String, record: () => Unit, isOfBatch: String => Boolean)

  /** The one reason to leave a write to Spark that loses no promise. */
  private[sql] val WritesNothing = "its folder exists, and its mode is neither overwrite nor append"

  /** The outcome of a statement whose run has already taken effect. */
  private[sql] lazy val NothingWritten: Committed = {
    val none = new InputDescription("", 0, 0, "")
    val job = new JobDescription(none, none, Collections.emptyMap[String, String])
    new Committed(Manifest.of("", job, Collections.emptyList[DataFile], JoinOutcome.reportWithoutJoin(0)), true)
  }

  private val PartitionElsewhere = TreeNodeTag[Option[String]]("evenjoin.partitionElsewhere")

  /** The write's target, or why our files would differ from Spark's. */
  def of(write: InsertIntoHadoopFsRelationCommand, once: Option[Once] = None): Either[Fallback, FolderTarget] = {
    val command = new ParquetCommand(write)
    command.fileOptions.map(new FolderTarget(SparkSession.active, command, _, once))
  }

  /** The target of a write whose files Spark's writer makes, so that only the commit is ours. Only a batch's Parquet shows its manifest. */
  def ofAnyFormat(write: InsertIntoHadoopFsRelationCommand, once: Option[Once]): FolderTarget =
    new FolderTarget(SparkSession.active, new ParquetCommand(write), FileOptions.DEFAULT, once, hasOurWriter = false,
      showsManifest = once.nonEmpty && FileSettings.timestampsIn(write.fileFormat).nonEmpty)

  /** Whether the write's folder has the record of an interrupted run of it. A folder that we may not write has none. */
  private[sql] def hasInterruptedRun(write: InsertIntoHadoopFsRelationCommand): Boolean =
    try new FolderTarget(SparkSession.active, new ParquetCommand(write), FileOptions.DEFAULT, None).hasInterruptedRun
    catch { case refusal: EvenJoinException if refusal.code.kind == USER => false }

  private[spark] def choiceOnRerun: RerunPolicy.Choice = {
    val names = RerunPolicy.Choice.values.toSeq.map(_.name.toLowerCase(Locale.ROOT))
    RerunPolicy.Choice.values.apply(names.indexOf(Setting.AMBIGUOUS_RERUN.choice(conf, names: _*)))
  }

  /** The listings through which a query reads the folder that it writes. */
  private[sql] def listingsOf(root: Path, query: LogicalPlan): Seq[FileIndex] =
    ScannedFiles.indexes(query).filter(index => overlaps(root, index.rootPaths))

  /** Whether one of the paths holds the folder or lies in it, as they are written or behind symbolic links. */
  private[sql] def overlaps(folder: Path, paths: Seq[Path]): Boolean = {
    def nested(one: Path, other: Path) = isIn(one, other) || isIn(other, one)
    val real = RealPaths.withoutLinks(folder)
    paths.exists(path => nested(path, folder) || nested(RealPaths.withoutLinks(path), real))
  }

  private def foldersOf(files: java.util.List[DataFile]): Seq[String] = files.asScala.map(_.folder).toSeq.distinct.sorted

  /** Authorities are not compared, because one name node may have many names. */
  private def isIn(path: Path, folder: Path): Boolean = s"${path.toUri.getPath}/".startsWith(s"${folder.toUri.getPath}/")
}
