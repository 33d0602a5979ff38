# A fast wire brought large classes several times

Script: `wire_brings_large_classes_several_times`.

- **Found by** a model that tested payloads.
- **How it showed.** Eight classes of 8 MB took 320 MB.
- **Cause.** Symbols are refused while the disk is behind, but requests went on asking for them.
- **Fix.** A wire asks for nothing of a payload that is refusing symbols, and takes its request back at the first refusal.
- **Test.** The script, which now receives 86 MB.
- **Cost.** None measured.
