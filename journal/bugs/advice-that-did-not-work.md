# Three pieces of advice that did not work

**"Publish these again".** A rotation on a machine that lacked some payloads said that of every such class. `issuer publish` refuses a list and `driftcast.keys`. The rotation now names `list resume` and `issuer evict` for those.
`issuer status` had the same mistake in its error for `driftcast.keys`. Test: `a_rotation_that_lacks_payloads_names_the_command_for_each_kind_of_class`.

**`relay=none` beside a mirror** was dropped in silence. Obeying it was the other option, but a mirror that lacks a payload is down, and its readers would miss other classes' revocations. The device now refuses the pair by name.
Test: `a_device_with_a_mirror_refuses_to_relay_nothing`.

**`never_alone = true`,** as the page on the bucket had it, is an unknown key. The key is `never-alone`. A refused reload spelt three keys in the same wrong way.
