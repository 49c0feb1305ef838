# 0.1.0 and 0.2.0 started on a folder of 0.3.0

- **Found by** an independent model tester of the operator's tools. They took the lead of shards whose records they cannot read.
- **Cause.** At their start they check only the format of `catalog.json.gz`, which was still 1.
- **Fix.** The catalog's format is 2, and 1 is read as it is. A server rewrites that file before it starts any copy.
- **Cost.** If the disk is full just then, the file keeps format 1 until the next save.
- **Test.** `DataFolderTest`.

**Area:** upgrades
