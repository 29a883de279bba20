# PUB3: `lseek` found no holes, so `tar -S` of a sparse TiB would have taken days

**Found by** the review of 613619b0.

**Cause.** The mount did not serve `lseek`, and the kernel then calls all of a file data.

**Fix.** A new procedure, SEEK, maps the file in windows that grow sixteenfold. A file that may have dirty pages here still counts as all data, since the cluster does not know of those.

**Price.** A request for each such seek. A search for a hole reads the extents of all the data before it.

**Test.** `SeeksFindTheDataAndTheHolesOfASparseFile`.
