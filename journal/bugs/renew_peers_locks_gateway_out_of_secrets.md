# Renewing peer keys locked a gateway out of its secrets

Script: `renew_peers_locks_gateway_out_of_secrets`. Found by the independent check of the operator's tools.

**How it showed.** Root's file of mode 0440 became 0600, and the gateway could not read it.

**Cause.** Only the owner was restored, and only after the rename.

**Fix.** `PrivateFiles.rewrite` follows a link, and gives the draft the owner, group and mode before the rename. A relay's `keys rotate` uses it too.

**Test.** `CommandsTest.renewedSecretsKeepTheirLinkAndMode`.

**Cost.** None.

## What an independent check then tried

An independent check saw the script pass. If an ACL lets the gateway read the file, the command still locks it out, and now lets the file's group read it (`renew_peers_drops_acl`).
