# needless-removal-excuses-refusals

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A correct node was removed, and its refused messages left "Timeliness held".

**Cause.** Refusals were judged only for nodes in the group, and not for those that are out of it needlessly.

**Fix.** Both count. **Cost.** None.

**Test.** `NeedlessRemoval.ExcusesNoRefusal`.
