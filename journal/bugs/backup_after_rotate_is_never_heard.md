# An island that is restored from a backup taken early in its own key rotation is not heard

Script: `backup_after_rotate_is_never_heard`, in `checks/known/`. Found by the independent check of the operator's tools. **Open.** No fix has been tried yet.

**How it shows.** Tharsis runs `keys rotate` between two contacts, and then backs up, as docs/guide/administration.md says. Earth confirms the new key, and the old one is retired (here by `keys retire`; unaided after 45 days). Tharsis is restored from that backup. The backup holds the new private key, but Tharsis speaks only with the old one, which nobody accepts any more. It is never heard, so every Earth name is withheld and its tickets stay pending, until an authority takes it back.

**Cause, from reading.** Keyring speaks with the oldest listed key until FederationState.switchKey, which waits for confirmations that only the old key can ask for. Nothing tries the new key, though every bundle that arrives is sealed to it.
