# leaver-gives-up-although-it-could-find-out

A bug of the first fix of [leaver-holds-an-old-view](leaver-holds-an-old-view.md), which describes it.
