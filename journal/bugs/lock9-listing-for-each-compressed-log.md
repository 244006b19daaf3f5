# lock9: a follower stood still over many compressed logs

**Found by** a model that attacked the readers' newest fixes. It was a regression.

**How it showed.** With 1,500 small compressed logs, no station's new rows came for minutes.

**Cause.** Each cost a listing of its station, and a fetch of its own in turn.

**Fix.** One listing serves all that have come together, and they are fetched ahead.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
