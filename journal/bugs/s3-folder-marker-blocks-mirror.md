# A folder's marker kept a writer out of a bucket

Script: `s3_folder_marker_blocks_mirror`.

- **Found by** a model that tested mirrors.
- **How it showed.** After "create folder" in a console, the writer said that the place had other files.
- **Cause.** The S3 library strips the last slash from `mirror/`, so the marker looked like a file inside.
- **Fix.** A listing leaves out the object that has the folder's own name.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
