# What only a declared model's methods reached was lost at a restart

Reports: driver 3.

**How it showed.** With `State(model=model)`, a global generator, a global clock or a class attribute that `model.step()` changed was neither saved nor warned of. The unchanged script resumed with a wrong answer.

**Cause.** The check of undeclared variables stopped at a declared object, so its class was never hashed.

**Fix.** The user's classes and functions that the state holds, at any depth, are checked like the loop's own variables, also through a library's decorator such as `np.errstate`, and the warning names the global that changed. They also count as other names for the state's parts: a generator that is both `self.rng` and a global is restored in place, and a global that the model has come to hold keeps its identity.

**Cost.** Each restart point also hashes what those classes reach. A loop that changes a global which any method of a declared class reads now gets a warning and no restart points, as it did for an undeclared model.

**Test.** `test_a_variable_that_is_not_declared_is_named` and `test_globals_that_a_declared_model_shares_with_its_methods_keep_their_identity` in `python/tests/test_restart.py`.
