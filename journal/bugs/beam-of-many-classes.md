# A beam of many small classes misses the ten minutes (open)

Script: `beam_of_many_classes_misses_ten_minutes`.

- **Found by** a model that tested delivery.
- **How it showed.** 96 KB in 64 classes is four minutes of a 4 kbit/s beam. At 20% loss, every listener still lacked some classes
  after ten.
- **Cause.** By reading: classes are admitted by bare airtime, but each floor has a margin of its own, so the floors add up to
  more than the beam and are all scaled down.
- **Tried.** No fix has landed. Counting room in floors would only say sooner that the promise cannot be kept; statements and
  anchors must also cost less when classes are many.
