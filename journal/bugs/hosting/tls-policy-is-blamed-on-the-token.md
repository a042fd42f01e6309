# tls-policy-is-blamed-on-the-token

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** Where the policy forbade X25519, both ends said that the token was wrong.

**Cause.** One group was offered, and every failed handshake had one message.

**Fix.** Five groups are offered. The token is blamed only for the alerts that a wrong key or an impostor causes, and GnuTLS's reason is always added.

**Test.** `test_a_tls_policy_is_met_or_named`, in `tests/system/hosting/test_inheritance.py`.
