# S5: files planted in a shared folder misled the clean-up

**How it showed.** Another user made a `.trash` folder beside the output and swapped a part of it for a link while the next `join` deleted it. The join then deleted a private folder
of its own user. A named pipe with a lease's name made every join into that folder wait for ever. A planted overwrite failed the reads of an empty table, and a planted append was completed by the next run of its statement.

**Cause.** The clean-up took every name of the right form for a dead job's, deleted by paths, and opened whatever it found.

**Fix.** A job acts only on the folders of users who could as well rename its output. Under the sticky bit, those are its own user and the owner of the parent folder, which is the kernel's own rule for links
in `/tmp`. Without that bit, they are all who may write there, so a colleague's dead job is cleaned up, and its step in the catalog is finished. Any other folder is ignored if its output exists. Inside a table it may be a true record,
so the same statement asks what to do, and neither completes nor repeats it. The same holds on HDFS for a job that cannot be fenced.

`LocalTree` deletes, and renames in a folder that colleagues share, through handles of folders, and follows no link. A folder is opened as `NAME/.`, which fails for a pipe. Java cannot open a file without blocking, so another thread does that, and is
abandoned after 75 s (`LocalFiles`).

**Test.** `SharedFolderTest`.

**Cost.** Under the sticky bit, what a dead job left is removed, or rolled back, only by its own user. If it died between an overwrite's two renames, a colleague's write fails with an explicit error until then.
A file that is swapped for a pipe at the right moment delays a job for 75 s, and may fail it.

**Found by** the review of 0.2.0.
