# N741 and N742: other members that an attribute hides, and a method that is put back

**How they showed.** An independent tester of the fix of [N734](n734-a-hidden-method-or-another-class.md) hid a class method, a static built-in function and a cached property in step 5. The jobs ended as done with other steps than plain PyTorch's (N742).
A sound model that wrapped a method for one call and put it back now failed (N741).

**Cause.** Only plain functions counted as methods, and the method that was put back stayed as an attribute.

**Fix.** Every member that an attribute can hide counts. An attribute is no change if it is the very method that it hides, or the value that a cached property has computed itself.

**Tests.** Four new cases of `test_a_module_that_gets_another_method_or_class_in_one_step_is_stopped`, and `methods_that_are_put_back`, in `python/tests/test_guard.py`.

**Cost.** In a worker, the cached properties of the user's modules note what they compute. One that returns a list or a dictionary is judged as any other cache is.
