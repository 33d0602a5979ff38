# A small parcel took an import past its memory

Script: `small_parcel_takes_import_past_its_memory`.

- **Found by** a model that tested links.
- **How it showed.** A parcel of 4 MB took 138 MB, and `import` aborted under a limit of 64 MB.
- **Cause.** All of a statement's pieces were read before one was checked, and an empty one takes 32 bytes.
- **Fix.** Reading stops at more pieces than a statement can have.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
