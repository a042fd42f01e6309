# output-still-overwrites-the-vehicle-file

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How output-still-overwrites-the-vehicle-file showed.** `report`, `export` and `merge` replaced the vehicle file when run from another folder, or on a campaign.

**Cause.** Inputs were known only by their paths as typed.

**Fix.** These commands also compare the target's SHA-256 with those recorded, and refuse an existing `.toml` file, which may have been edited since.

**Cost.** A copy of an input is refused too.

**Test.** `test_no_reader_overwrites_the_vehicle_from_another_folder`, in `tests/system/storage/test_kept_files.py`.
