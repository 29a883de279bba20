# TOOL2: the rclone recipe followed links to directories and dropped keys, while its check passed

**How it showed.** A `latest` link that was turned between two backups came back as a directory with ranks of both steps. A link to `..` multiplied files without end. Of two names that differ only in how an accent is composed, one was left out. The tar recipe overwrote the only backup before it had a new one. Found by the review of 7fcd523.

**Cause.** rclone lists with a delimiter, where a link to a directory is a common prefix, and it normalises Unicode. tar was told to write straight over the archive.

**Fix.** The recipe sets `RCLONE_FAST_LIST`, `RCLONE_NO_UNICODE_NORMALIZATION` and URL-encoded listings. tar writes a new archive, which replaces the old one only once it has been compared and synced.
What rclone cannot keep is now in the page's table: paths of over 1,024 bytes, which are no S3 keys, and the mtime that NFS shows. tar keeps both.

**Test.** `test/clients/nfs/backup.sh` follows both recipes, from a tree with links, odd names and rewritten files into a new cluster. `linux-backup.sh` checks that a failed tar leaves the last archive.

**Cost.** rclone holds the whole listing in memory, and tar needs room for two archives.
