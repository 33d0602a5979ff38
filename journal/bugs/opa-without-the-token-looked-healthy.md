# An OPA that lacked the API's token looked healthy

Script: `opa_without_the_token_looks_healthy`.

- **Found by** a trial of secret classes with the real OPA.
- **How it shows.** A class becomes secret, and OPA has no token. It gets 403 and goes on enforcing the old bundle, while `device status --max-age` passes.
  By reading, the limit of 150 s would have caught an OPA that had loaded an earlier bundle, but never one that was refused from its first request.
- **Cause.** The API refused the request before [the device had heard it](../opa-retirements.md#when-opa-is-behind).
- **Fix.** It hears the request first, so the usual rule applies: three requests without the active bundle are a fault, until OPA shows that bundle.
  Only requests with OPA's `Prefer: modes=` are heard, so `curl` without the token raises no alarm.
- **What is left.** A client that sends that header counts as a second OPA, as it does in a public class. Its alarm ends with a later request of the OPA that is current.
