| Cache | First token, median ms | Mean | p99 | Requests a second | Cached, % | Same answers, % |
|---|---|---|---|---|---|---|
| vLLM's own alone | 229.5 (222.8-256.4) | 240.0 (234.7-274.2) | 524.8 (431.0-587.3) | 10.9 (9.8-11.3) | 23.2 (21.8-25.6) | 100.0 (100.0-100.0) |
| poolkv | 50.0 (49.4-57.2) | 90.9 (84.0-94.2) | 440.9 (426.1-448.9) | 26.5 (24.5-28.2) | 83.8 (83.7-84.1) | 100.0 (100.0-100.0) |
| LMCache on Redis | 110.6 (108.7-112.2) | 148.2 (147.9-155.5) | 550.1 (544.4-585.0) | 17.1 (16.2-17.2) | 83.9 (83.9-84.5) | 100.0 (100.0-100.0) |
| LMCache on poolkv | 106.7 (105.9-115.5) | 146.2 (146.1-158.2) | 610.0 (547.8-638.5) | 16.9 (16.0-17.4) | 83.8 (83.8-84.2) | 100.0 (100.0-100.0) |
