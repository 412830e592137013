# Any local account could read the dashboard

**Found by** an independent tester (a model), on secrets and other accounts.

**How it showed.** A second account read a job's error, with a password in it.

**Cause.** The loopback needed no token.

**Fix.** A token is always demanded, and the printed address holds it. Prometheus uses `--token-file`.

**Test.** `test_a_token_guards_it_on_the_loopback` in `crates/dashboard/tests/test_browser.py`.
