# A panel's commands went wrong when they were used a second time

A trial of the real program found three faults. The tests had run each command once, or twice with nothing in between.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `submit` of a revocation that had since been replaced printed "published", and did nothing. | A release that the log had counted as this command's own, from a write whose reply was lost. | That holds only on a retry, or while the release is the winner and the root upholds it. | `a_second_submission_fails_once_devices_would_no_longer_get_its_release` |
| `rotate --panel FILE=zones` left the panel's other classes with no key, so none could be revoked, and no newcomer got them. | The list was replaced, as a delegate's is. But a delegate's classes go back to the issuer. | A panel keeps each class that the same root gives to no other key. | `a_panel_that_is_given_another_class_keeps_its_own_unless_the_same_root_gives_them_away` |
| After approving a proposal with `--next-root`, approvers refused every revocation as stale, until that root was in force. | The diary compared versions, in which the epoch outranks the time. | It compares their counters too. | `an_approval_for_a_root_that_waits_blocks_no_revocation_and_hides_none` |

The third fix has two halves. If only the test for staleness had changed, a proposer could have shown the earlier release of the later
epoch as the present one, and so hidden the revocation from those who had signed it.
