# One way to write a file

**Problem.** Owners, syncs, devices and mount points were handled command by command, and each new command repeated the mistakes (reports2-10, reports2-11, hosts-1).

**Files.** `PendingFile` in `selex-filesystem` writes every whole file. The caller says only what the file is for.

| Option | Verdict |
|---|---|
| Refuse whatever is not a regular file | Simplest, but `bench` could already write to a FIFO, and users check a CSV file with a null device. Kept for files that the program reads again, and for block devices |
| Always follow links | A service user could direct root to any file. Root follows only its own links, and only for outputs |
| A fixed temporary name with a lock | It removes leftovers, but a paused writer blocks the others, and it needs locks on every file system. Kept where the caller has the directory's lock |
| `O_TMPFILE` for all files | Only outputs are large enough for a leftover to matter. They use it where the file system has it |

Stores, archives and backups append to their own files in locked directories, and keep their code.

**Directories.** A staged directory is renamed onto its path. That is impossible on a mount point, beside `lost+found`, or below a read-only parent, all of which are usual in containers, and leads-17 only refused it earlier.
There it is staged inside, and its entries are moved up. The one that readers require moves last, after a sync. The marker lists the names first, so the next attempt takes back exactly what a killed one moved.
Staging inside every existing directory was rejected, since one rename is the stronger guarantee.
