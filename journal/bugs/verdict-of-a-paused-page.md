# The status page kept its verdict while its own node was paused (M3)

- **Found by** the monitoring tester, a model. "Healthy" stayed for 5 s.
- **Cause:** Only the end of a request, at its timeout, withdrew the verdict.
- **Fix:** The page withdraws it after 1.5 s, and still uses a later response. A shorter delay is impossible, because a healthy node waits 0.9 s for an unreachable member.
- **Cost:** Over a link that takes longer, the page alternates between its values and their age.
- **Test:** `StatusPageIT.withdrawsTheVerdictWhileARequestIsOverdue`, in Chromium.
