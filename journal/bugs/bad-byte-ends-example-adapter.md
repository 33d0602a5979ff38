# One bad byte ended the example adapter

Script: `one_bad_byte_ends_example_adapter`.

- **Found by** a model that tested the connectors.
- **How it showed.** A byte lost on the serial line raised `ValueError`, and the link stayed down.
- **Cause.** A received line was decoded unguarded.
- **Fix.** Such a line is a lost frame.
- **Test.** The script.
- **Cost.** None.
