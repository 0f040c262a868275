# The page hid warnings, and called live sites away

**Found by** a model that tested the page in Chromium.

**How it showed.** In the eight ways below.

**Cause.** Each had its own.

| it showed | because | now |
| --- | --- | --- |
| Bands hid a row's age and missing count. | Notes and captions had a set height. | They wrap, and all rows keep the tallest height so far. |
| A site with one sensor unsent was away. | Any absence made it so. | A segment whose other sensors go on is not. |
| A tenant's figures flickered. | Its status lacked the rate and the highest round. | It has them. |
| `grove up` took no token. | Only a locked page had the field. | An open one has it too. |
| An edit of the bands went unsaid. | The page did not know the present edges. | The status has them, and other edges are marked. |
| 24 was not "in 20 to 24". | A band excludes its upper edge. | It says "to under 24". |
| Skipped sensors were reporting. | For 2 minutes they are not silent. | Those with no reading are counted apart. |
| One gateway had three paragraphs. | Each segment had one. | Segments of one journal share it. |

**Fix.** As in the table. **Cost:** the table's rows move once when a note first needs another line.

**Test.** `test_web_wording.py`
