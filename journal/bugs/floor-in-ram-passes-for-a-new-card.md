# A floor in RAM passed for a new card

Script: `floor_in_ram_passes_for_a_new_card`.

- **Found by** a model that tested the fixes to floors and recovery. No release has it.
- **How it showed.** `--max-age` passed on a truck whose floor was under `/run`, although each boot withdrew its bundles.
- **Cause.** An empty tmpfs at the last floor's mount point looked like a blank card.
- **Fix.** A tmpfs or ramfs is not noted as the floor's storage. The script about a blank card uses ext4 for it.
- **Test.** The script.
- **Cost.** None is known.
