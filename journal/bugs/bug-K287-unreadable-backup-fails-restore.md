# K287: a read error in a backup fails `genpin restore`

- **Found by** a model that read the code, and reproduced by injecting `EIO` into the command's reads with `strace`.
- **How it showed.** The command failed with "input/output error", although the older backup was intact.
- **Cause.** Only invalid contents or a missing object counted as damage. A replica's own restore tries the older backup after any error.
- **Fix.** `EIO` from a read of a backup counts as corruption, as it does for a local log. Other errors still fail the command, which can be repeated. So does `EIO` in an archive segment, because skipping that discards acknowledged writes.
- **Test.** `TestOnlyEIOMarksAnUnreadableBackupAsCorrupt`; `TestDamageGivesAnEarlierGenerationOrAnError` covers the selection of the older backup.
- **Cost.** A transient `EIO`, as from a soft NFS mount, selects the older backup too, with a warning. If the archive also has a gap between the two backups, the restored generation is then an earlier one.
