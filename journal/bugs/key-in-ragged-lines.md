# A key in ragged lines passed the guard

Script: `key_in_ragged_lines_passes_the_guard`.

- **Found by** a model that tested the known issues.
- **How it showed.** `publish` took a key in lines of 12 characters, of which every other one ended in a space.
- **Cause.** Short lines were joined only if the same bytes lay between them.
- **Still open.** Skipping white space in the comparison made the script hold, but failed three of the guard's tests. A mark such as `// `, `- ` or `REM `
  is made of base64's digits, and only white space ends it. So one key was missed, and sound archives were refused. The change was undone.
- **To try next.** Require white space wherever the first separator has some, and let only its kind and length differ.
