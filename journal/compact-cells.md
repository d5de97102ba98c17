# Compact cells
