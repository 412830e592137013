# Exports and tasks' files followed the nodes' umask

**Who found it.** An independent tester (a model), on secrets and other accounts.

**How it showed.** Under a umask of 077, a second account read a job's export and a kernel's file.

**Cause.** No request carried a umask.

**Fix.** A job and each request to export carry one. Workers and submitted drivers adopt it. A node serves many jobs at once, so it sets the mode of an export's folder, and all within follows that.
Under another account, 077 would lock the user out. Such nodes keep their own umask, and add the user's bits for others if the user is in their group.

**Cost.** The stored format gains these fields.

**Test.** `test_results_follow_the_users_umask` in `python/tests/test_modes_of_files.py`.
