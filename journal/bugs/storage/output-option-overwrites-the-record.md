# output-option-overwrites-the-record

**Found by** a follow-up of leads in the tools (a model that did not write the code).

**How output-option-overwrites-the-record showed.** `report --out`, `export --out` and `--junit` overwrote records, disks and the command's own inputs.

**Cause.** Only `export` looked at its target, and only for the record.

**Fix.** One guard, `require_harmless`, serves every output option. It goes by identity for inputs, and by name and first bytes for stored data, so links and backups count too.

**Cost.** None.

**Test.** `test_no_output_overwrites_an_input_a_record_or_a_disk`, in `tests/system/storage/test_stored_data.py`.
