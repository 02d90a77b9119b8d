# Unmarked records are judged by the series of their ids

## Problem

Records of 0.5.0 have no [origin](derived-ids.md). A refund flagged their days by whether its ids "looked derived". That missed [imports with letters](../bugs/unmarked-import-is-not-compared.md) and [watched sales](../bugs/void-of-a-sale-watched-before-the-upgrade.md), and flagged [nightly uploads](../bugs/upgrade-takes-a-late-till-for-an-import.md).

## Options

| Option | Result |
|---|---|
| Flag each day whose ids are spelled unlike the unknown one | Not built. A till that names `NO-RECEIPT` would flag a window in any store. |
| Compare only with the refund's own id | Not built. Tills can number their returns separately. |
| **Compare series** | Built. A series is a lane of dated ids, or the text before a number. The upgrade notes the days on which an import or a watcher can have written each. A refund flags them unless it has or names an id of that series, or a till has continued it since. |

The first version compared a till's new sales with the late records of its own series, and made a replay's equal sales conflicts. Within one series, the ids now decide.
It also flagged a recorded directory whose till had replayed its journal. An undated series with a day of mostly timely records is now a till's from the upgrade on. That directory had no such day, so a till's duplicate continues a series too.

## Second reading

A second developer (a model) found that this rule removed flags by a heuristic, which no rule may do. See [the bug](../bugs/series-of-ids-removed-flags.md).
Only a series with letters now counts as a till's. Those had no flag before, and are what most tills have.

## Costs and what remains

- A till that uploaded plain or dated numbers nightly is taken for an import. Sending the unknown sale ends the flag, but a refund of another store's sale has no remedy. `gateway.TestNightlyUploadOfPlainNumbersIsNoUnmarkedImport` is marked.
- An import and a till with the same letters are told apart [by their numbers](../bugs/import-and-till-share-a-letter.md).
- A till's lane with a watcher's spelling that has not traded since the upgrade is flagged by another lane's refund of an undated id.
- A till's id is parsed once more while a series remains, which is one correction window.

0.7.0 has [replaced this rule](only-one-release-back.md).
