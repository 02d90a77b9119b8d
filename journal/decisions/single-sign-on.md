# Single sign-on

## Problem

Access was by pasted tokens, which a chain's security review refuses. The page fails over between aggregators, which are separate origins, so a session must work on all.

## What the page holds

| Option | Verdict |
|---|---|
| A cookie | It belongs to one origin, and would need CSRF defences and an end to `Access-Control-Allow-Origin: *`. |
| The provider's ID token, fetched by the page | It needs CORS at the provider, allows no client secret, and lives as long as the provider chooses. |
| A signed session token | Chosen. Its key derives from the operator token, which every aggregator has and which already gives full access. No bundle changes. |

The token has the groups, not their stores, so an edit of the mapping applies at once. A group must say `all_stores: true`: an empty list that meant the whole chain would fail open.

## Renewal

Refresh tokens were not built. Providers rotate them and revoke the grant on a reuse, and the page repeats requests on a second aggregator.
An expired session redirects to the provider instead, which costs a page load each hour. If the page's own aggregator is down, the redirect would end on an error page,
so the sign-in first moves to one that responds.

## Sign-out

| Option | Verdict |
|---|---|
| Forget the token in the tab | A copy stays valid. |
| The page tells each aggregator | One that is down misses it. |
| The catalog | Only the operator can sign it. It holds `revoke-user`. |
| A replicated table with majority writes | Chosen, and shared with store lists. Requests check a local copy, which is refreshed each second and trusted for 3. |

The first version let only an empty node discount its own vote. Writing the test of a lost disk showed that an outdated peer still counted it, and so missed a confirmed write.

The second version trusted its saved record of having caught up, so an old copy of a disk voted at once. A second reader (a model) found that.
Each start now ignores that record. The cost: sessions and store lists get 503 after a restart while another of three aggregators is down, although shards still answer after an exclusion.

## Provider in the tests

npm's `oidc-provider` is independent of `go-oidc`, and adds nothing to go.mod, as zitadel's server would. It warns on Node.js 20, and works.
`go-oidc` wraps no cause of a failed key fetch, so its text tells 503 from 401.

## Cost

A verified token is cached by its digest for each revision. `BenchmarkAuthorizePageWithSession` times a page's three checks and eight queries.
They took 3.2 µs on a shared machine, against 2.4 with an analyst token.
