# The report listed an urgent version that was never published

Script: `report_lists_an_unpublished_urgent_version`.

- **Found by** a model that read the code.
- **How it showed.** After an urgent rollback or halt without the bucket, the report led with a version that the log lacked, dated like the release before it. The rollback itself was not shown as urgent.
- **Cause.** Such a release [has an urgent version below its own](../old-bundles-give-way.md). The report took that for an earlier release which no source had heard.
- **Fix.** A release counts as urgent if it brings an urgent version that its parents lack, and that version then gets no row of its own.
- **Test.** The script.
- **Cost.** None. If the sources know the rollback only from inside a later release, or cannot tell since they never heard its parent, its row still has the urgent version. Devices call it by that version too.
