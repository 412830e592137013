# An export with no declared state could not be resumed once its output was lost

Reports: none. A review of the fix to saved 16 found it.

**How it showed.** The output had been deleted, or a trial had written over it. The refusal said to name a new folder, but that was refused too, and so was a script without the output.

**Cause.** Such a script must repeat the export's record, with the launches that wrote the output, and may add no field.

**Fix.** A new store notes the export's iteration. Writes before that make their launches, but stage nothing and are not counted, in later resumes too. The store's hidden fields may be missing from the export. So its records and means begin at the export, as they do with declared state.

**Cost.** One more number in the manifest. A resume that does not find its output now begins a new one, where it was refused.

**Test.** `test_a_script_with_no_state_may_be_resumed_into_new_folders`, in `python/tests/test_output_owners.py`.
